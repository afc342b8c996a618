package org.zinder.zircon.node.config;

import java.util.function.Function;

/**
 * The unparsed value of a {@link ConfigKey}.
 *
 * @param origin the option, or the file and line, that an error message names
 */
record Setting(String text, String origin) {
    <T> T parse(Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (ConfigException exception) {
            throw new ConfigException(origin + ": " + exception.getMessage(), exception);
        }
    }
}
