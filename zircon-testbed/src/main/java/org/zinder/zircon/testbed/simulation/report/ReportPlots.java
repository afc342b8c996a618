package org.zinder.zircon.testbed.simulation.report;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Plots numeric fields of JSON reports, which are found by name at any depth. */
public final class ReportPlots {
    private ReportPlots() {}

    /** One panel per field, with one line per report over the minutes. */
    public static String plotMinutes(List<JsonNode> reports, List<String> labels, List<String> fields) {
        return plotRows(reports, labels, fields, "minutes", "minute");
    }

    /** The same for the time series of benchmark reports. A latency field is that of all chunk fetches. */
    public static String plotSeries(List<JsonNode> reports, List<String> labels, List<String> fields) {
        return plotRows(reports, labels, fields, "series", "startSeconds");
    }

    private static String plotRows(
            List<JsonNode> reports, List<String> labels, List<String> fields, String rowsField, String xField) {
        List<SvgPlot.Panel> panels = fields.stream()
                .map(field -> new SvgPlot.Panel(
                        describeField(field),
                        reports.stream()
                                .map(report -> listPoints(report.path(rowsField).valueStream(), xField, field))
                                .toList()))
                .toList();
        return SvgPlot.draw(panels, labels, describeField(xField), false);
    }

    /** One panel per field, with one point per report over the logarithm of {@code xField}. */
    public static String plotTotals(List<JsonNode> reports, String xField, List<String> fields) {
        List<SvgPlot.Panel> panels = fields.stream()
                .map(field ->
                        new SvgPlot.Panel(describeField(field), List.of(listPoints(reports.stream(), xField, field))))
                .toList();
        return SvgPlot.draw(panels, List.of(), describeField(xField), true);
    }

    private static List<SvgPlot.Point> listPoints(Stream<JsonNode> rows, String xField, String yField) {
        return rows.map(row -> new SvgPlot.Point(getNumber(row, xField), getNumber(row, yField)))
                .filter(point -> !Double.isNaN(point.x()) && !Double.isNaN(point.y()))
                .sorted(Comparator.comparingDouble(SvgPlot.Point::x))
                .toList();
    }

    /** Returns NaN for a field without samples. */
    private static double getNumber(JsonNode row, String field) {
        JsonNode value = row.has(field) ? row.path(field) : row.findPath(field);
        if (value.isNull()) {
            return Double.NaN;
        }
        if (value.isString() && value.stringValue().equals("Infinity")) {
            return Double.POSITIVE_INFINITY;
        }
        if (!value.isNumber()) {
            throw new IllegalArgumentException("the report has no numeric field '" + field + "'");
        }
        return value.doubleValue();
    }

    /** Turns {@code chunkP99Millis} into "chunk p99 (ms)". */
    private static String describeField(String field) {
        return field.replaceAll("(?=[A-Z])|(?<=[a-z]{2})(?=[0-9])", " ")
                .toLowerCase(Locale.ROOT)
                .replace(" millis", " (ms)");
    }
}
