package org.zinder.zircon.cli;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses durations such as {@code 90s}, {@code 30m} and {@code 1h30m}. */
final class DurationConverter implements ITypeConverter<Duration> {
    private static final Pattern FORMAT =
            Pattern.compile("(?=.)(\\d{1,5}h)?(\\d{1,6}m)?(\\d{1,8}s)?", Pattern.CASE_INSENSITIVE);

    @Override
    public Duration convert(String text) {
        if (text.equals("0")) {
            return Duration.ZERO;
        }
        Matcher matcher = FORMAT.matcher(text.strip());
        if (!matcher.matches()) {
            throw new TypeConversionException("'" + text + "' is not a duration such as 90s, 30m or 1h30m");
        }
        return Duration.parse("PT" + matcher.group());
    }
}
