package org.zinder.zircon.core.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** The rules for paths in a directory: relative, separated by slashes, and unable to leave the directory. */
public final class EntryPaths {
    public static final int MAX_PATH_BYTES = 4096;
    public static final String RULES = "a path must be relative, have at most " + MAX_PATH_BYTES
            + " bytes, and contain no control character and no empty, . or .. segment";

    private EntryPaths() {}

    /** A trailing slash is valid, and marks an empty directory. */
    public static boolean isValid(String path) {
        if (path.getBytes(UTF_8).length > MAX_PATH_BYTES) {
            return false;
        }
        for (String segment :
                path.substring(0, path.length() - (path.endsWith("/") ? 1 : 0)).split("/", -1)) {
            if (!isValidSegment(segment)) {
                return false;
            }
        }
        return true;
    }

    /** Control characters are excluded because names are printed to terminals. */
    public static boolean isValidSegment(String segment) {
        for (int index = 0; index < segment.length(); index++) {
            if (segment.charAt(index) == '/' || Character.isISOControl(segment.charAt(index))) {
                return false;
            }
        }
        return !segment.isEmpty() && !segment.equals(".") && !segment.equals("..");
    }

    /** The order of a listing: by UTF-8 bytes, so the entries below one subdirectory are adjacent. */
    public static int compare(String left, String right) {
        return Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));
    }

    /** The child of {@code prefix} that is or contains {@code path}. That of a subdirectory ends in a slash. */
    public static String getChildPath(String prefix, String path) {
        int slashIndex = path.indexOf('/', prefix.length());
        return slashIndex < 0 ? path : path.substring(0, slashIndex + 1);
    }

    /** The prefix that all entries below {@code directoryPath} share. */
    public static String toPrefix(String directoryPath) {
        return directoryPath.isEmpty() || directoryPath.endsWith("/") ? directoryPath : directoryPath + "/";
    }
}
