package org.zinder.zircon.cli;

import org.zinder.zircon.node.config.SystemPaths;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Refuses a path or file name that the JVM could not decode. */
final class FileNameConverter implements ITypeConverter<String> {
    @Override
    public String convert(String argument) {
        try {
            return SystemPaths.requireDecodable(argument, "the name");
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }
}
