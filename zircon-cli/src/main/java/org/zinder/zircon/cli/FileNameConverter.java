package org.zinder.zircon.cli;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Validates a path or file name. The JVM decodes each invalid byte of an argument as U+FFFD, which names another file. */
final class FileNameConverter implements ITypeConverter<String> {
    @Override
    public String convert(String argument) {
        if (!isDecodable(argument)) {
            throw new TypeConversionException("the name is not valid UTF-8 or contains U+FFFD; rename it");
        }
        return argument;
    }

    static boolean isDecodable(String name) {
        return !name.contains("\uFFFD");
    }
}
