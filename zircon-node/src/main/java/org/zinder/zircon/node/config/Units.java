package org.zinder.zircon.node.config;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sizes and rates as people type them. {@code kB}, {@code MB} and {@code GB} are decimal; {@code KiB} etc. binary. */
public final class Units {
    private static final String NUMBER_AND_PREFIX =
            "(?<number>\\d{1,19}(?:\\.\\d{1,9})?)\\h*(?:(?<prefix>[kmgt])(?<binary>i)?)?";
    private static final Pattern SIZE = Pattern.compile(NUMBER_AND_PREFIX + "(?:b|bytes?)?", Pattern.CASE_INSENSITIVE);
    private static final Pattern RATE = Pattern.compile(
            NUMBER_AND_PREFIX + "(?<unit>bits?|bytes?|b)?\\h*(?<period>ps|/\\h*s(?:ec(?:ond)?)?)?",
            Pattern.CASE_INSENSITIVE);
    private static final List<String> DECIMAL_UNITS = List.of("B", "kB", "MB", "GB", "TB");

    private Units() {}

    /** Parses a size such as {@code 20GB}, {@code 1.5 GiB} or {@code 500m}. */
    public static long parseBytes(String text) {
        Matcher matcher = SIZE.matcher(text.strip());
        if (!matcher.matches()) {
            throw new ConfigException(
                    "'" + text + "' is not a size; write a number and a unit, such as 20GB or 1.5GiB");
        }
        return convertToLong(computeQuantity(matcher), text);
    }

    /** Parses a rate such as {@code 2MB/s}, {@code 16 Mbit/s} or {@code 16Mbps} to bytes per second. */
    public static long parseRate(String text) {
        Matcher matcher = RATE.matcher(text.strip());
        if (!matcher.matches()) {
            throw new ConfigException(
                    "'" + text + "' is not a rate; write a number and a unit, such as 1.5MB/s or 16Mbit/s");
        }
        int unitsPerByte = isBitRate(matcher, text) ? Byte.SIZE : 1;
        return convertToLong(computeQuantity(matcher), text) / unitsPerByte;
    }

    /** Rounds to one decimal place, as in {@code 4.2 GB}. */
    public static String formatBytes(long bytes) {
        int unitIndex = 0;
        double value = (double) bytes;
        while (value >= 999.95 && unitIndex < DECIMAL_UNITS.size() - 1) {
            value /= 1000;
            unitIndex++;
        }
        return String.format(Locale.ROOT, unitIndex == 0 ? "%.0f %s" : "%.1f %s", value, DECIMAL_UNITS.get(unitIndex));
    }

    private static boolean isBitRate(Matcher matcher, String text) {
        String unit = matcher.group("unit");
        if (!"b".equals(unit)) {
            return unit != null && unit.toLowerCase(Locale.ROOT).startsWith("bit");
        }
        if ("ps".equalsIgnoreCase(matcher.group("period"))) {
            return true;
        }
        throw new ConfigException("'" + text + "' may mean bits or bytes; write the unit as in 2MB/s or 16Mbit/s");
    }

    private static BigDecimal computeQuantity(Matcher matcher) {
        String prefix = matcher.group("prefix");
        int exponent = prefix == null ? 0 : "kmgt".indexOf(prefix.toLowerCase(Locale.ROOT)) + 1;
        BigDecimal base = BigDecimal.valueOf(matcher.group("binary") == null ? 1000 : 1024);
        return new BigDecimal(matcher.group("number")).multiply(base.pow(exponent));
    }

    private static long convertToLong(BigDecimal quantity, String text) {
        if (quantity.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
            throw new ConfigException("'" + text + "' is too large");
        }
        return quantity.longValue();
    }
}
