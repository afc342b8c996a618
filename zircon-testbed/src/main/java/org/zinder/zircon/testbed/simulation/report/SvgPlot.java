package org.zinder.zircon.testbed.simulation.report;

import java.text.NumberFormat;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws line charts as one SVG document: panels one above the other, with a shared x-axis and legend. */
public final class SvgPlot {
    private static final int WIDTH = 760;
    private static final int PANEL_HEIGHT = 210;
    private static final int LEFT = 70;
    private static final int RIGHT = WIDTH - 30;
    private static final int TOP_MARGIN = 34;
    private static final int BOTTOM_MARGIN = 24;
    private static final int LINE_HEIGHT = 20;
    private static final int MAX_MARKED_POINT_COUNT = 30;

    /** Distinguishable with any common color vision deficiency. */
    private static final List<String> COLORS =
            List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#000000");

    private final StringBuilder svg = new StringBuilder();
    private final Axis xAxis;

    private SvgPlot(Axis xAxis) {
        this.xAxis = xAxis;
    }

    /** Every panel has one line per entry of {@code labels}. An infinite value is a cross at the top of its panel. */
    public static String draw(List<Panel> panels, List<String> labels, String xTitle, boolean logarithmicX) {
        DoubleSummaryStatistics xValues = panels.stream()
                .flatMap(Panel::streamPoints)
                .mapToDouble(Point::x)
                .summaryStatistics();
        if (xValues.getCount() == 0 || (logarithmicX && xValues.getMin() <= 0)) {
            throw new IllegalArgumentException("a plot needs a point, and a logarithmic axis needs positive values");
        }
        SvgPlot plot =
                new SvgPlot(logarithmicX ? Axis.createLogarithmic(xValues) : Axis.createLinear(xValues.getMax()));
        int legendTop = panels.size() * PANEL_HEIGHT + LINE_HEIGHT;
        int height = legendTop + labels.size() * LINE_HEIGHT + LINE_HEIGHT / 2;
        plot.append(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
                WIDTH, height);
        plot.append("<rect width='%d' height='%d' fill='white'/>", WIDTH, height);
        for (int index = 0; index < panels.size(); index++) {
            plot.drawPanel(
                    panels.get(index), index * PANEL_HEIGHT + TOP_MARGIN, (index + 1) * PANEL_HEIGHT - BOTTOM_MARGIN);
        }
        plot.drawText((LEFT + RIGHT) / 2.0, legendTop - LINE_HEIGHT / 2.0, "middle", xTitle);
        for (int index = 0; index < labels.size(); index++) {
            int y = legendTop + index * LINE_HEIGHT + LINE_HEIGHT / 2;
            plot.append("<path d='M%d %dh24' stroke='%s' stroke-width='3'/>", LEFT, y, getColor(index));
            plot.drawText(LEFT + 32, y + 4, "start", labels.get(index));
        }
        return plot.svg + "</svg>\n";
    }

    private void drawPanel(Panel panel, int top, int bottom) {
        Axis yAxis = Axis.createLinear(panel.streamPoints()
                .mapToDouble(Point::y)
                .filter(Double::isFinite)
                .max()
                .orElse(1));
        drawText(LEFT, top - 12, "start", panel.title());
        for (double tick : yAxis.ticks()) {
            double y = yAxis.getPosition(tick, bottom, top);
            append("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT);
            drawText(LEFT - 8, y + 4, "end", formatTick(tick));
        }
        for (double tick : xAxis.ticks()) {
            drawText(xAxis.getPosition(tick, LEFT, RIGHT), bottom + 16, "middle", formatTick(tick));
        }
        for (int index = 0; index < panel.lines().size(); index++) {
            drawLine(panel.lines().get(index), getColor(index), yAxis, top, bottom);
        }
    }

    private void drawLine(List<Point> points, String color, Axis yAxis, int top, int bottom) {
        StringBuilder vertices = new StringBuilder();
        for (Point point : points) {
            double x = xAxis.getPosition(point.x(), LEFT, RIGHT);
            double y = Math.max(top, yAxis.getPosition(point.y(), bottom, top));
            vertices.append(String.format(Locale.ROOT, "%.1f,%.1f ", x, y));
            if (Double.isInfinite(point.y())) {
                append("<path d='M%.1f %.1fl8 8m0 -8l-8 8' stroke='%s' stroke-width='2'/>", x - 4, y - 4, color);
            } else if (points.size() <= MAX_MARKED_POINT_COUNT) {
                append("<circle cx='%.1f' cy='%.1f' r='2.5' fill='%s'/>", x, y, color);
            }
        }
        append("<polyline points='%s' fill='none' stroke='%s' stroke-width='1.5'/>", vertices, color);
    }

    private void drawText(double x, double y, String anchor, String text) {
        append(
                "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>",
                x, y, anchor, text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;"));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void append(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }

    private static String getColor(int lineIndex) {
        return COLORS.get(lineIndex % COLORS.size());
    }

    private static String formatTick(double value) {
        return NumberFormat.getInstance(Locale.US).format(value);
    }

    /** One data point. */
    public record Point(double x, double y) {}

    /** One chart. */
    public record Panel(String title, List<List<Point>> lines) {
        Stream<Point> streamPoints() {
            return lines.stream().flatMap(List::stream);
        }
    }

    /** The first and the last tick are the ends of the axis. */
    private record Axis(List<Double> ticks, boolean logarithmic) {
        /** From 0, in at most 6 steps of 1, 2 or 5 times a power of ten. */
        static Axis createLinear(double maximum) {
            double span = maximum > 0 ? maximum : 1;
            double power = Math.pow(10, Math.floor(Math.log10(span / 6)));
            double step = power
                    * IntStream.of(1, 2, 5)
                            .filter(factor -> factor * power * 6 >= span)
                            .findFirst()
                            .orElse(10);
            return new Axis(
                    IntStream.rangeClosed(0, (int) Math.ceil(span / step))
                            .mapToObj(index -> index * step)
                            .toList(),
                    false);
        }

        static Axis createLogarithmic(DoubleSummaryStatistics values) {
            int first = (int) Math.floor(Math.log10(values.getMin()));
            int last = Math.max(first + 1, (int) Math.ceil(Math.log10(values.getMax())));
            return new Axis(
                    IntStream.rangeClosed(first, last)
                            .mapToObj(exponent -> Math.pow(10, exponent))
                            .toList(),
                    true);
        }

        double getPosition(double value, double start, double end) {
            double share = logarithmic
                    ? Math.log(value / ticks.getFirst()) / Math.log(ticks.getLast() / ticks.getFirst())
                    : value / ticks.getLast();
            return start + share * (end - start);
        }
    }
}
