package org.zinder.zircon.cli;

import java.nio.file.Path;
import org.zinder.zircon.node.config.SystemPaths;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Refuses a path or file name that the JVM could not decode, or that names a closed file descriptor. */
final class FileNameConverter implements ITypeConverter<String> {
    @Override
    public String convert(String argument) {
        try {
            if (StandardStreams.isClosedDescriptor(Path.of(SystemPaths.requireDecodable(argument, "the name")))) {
                throw new TypeConversionException("the file descriptor " + argument + " is closed");
            }
            return argument;
        } catch (IllegalArgumentException exception) {
            throw new TypeConversionException(exception.getMessage());
        }
    }
}
