package org.zinder.zircon.core.collection;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.zinder.zircon.core.file.MalformedContentException;
import org.zinder.zircon.core.table.FieldReader;
import org.zinder.zircon.core.table.FieldWriter;

/** The searchable metadata of a file. An absent field is empty. */
public record Description(String title, String author, String year, String language) {
    public static final Description NONE = new Description("", "", "", "");
    public static final int MAX_FIELD_BYTES = 2048;

    /** Control characters are excluded because the fields are printed to terminals. */
    public Description {
        for (String field : List.of(title, author, year, language)) {
            if (field.getBytes(UTF_8).length > MAX_FIELD_BYTES || field.chars().anyMatch(Character::isISOControl)) {
                throw new IllegalArgumentException("title, author, year and language must each have at most "
                        + MAX_FIELD_BYTES + " bytes and no control character");
            }
        }
    }

    static Description read(FieldReader reader) {
        try {
            return new Description(reader.readString(), reader.readString(), reader.readString(), reader.readString());
        } catch (IllegalArgumentException e) {
            throw new MalformedContentException("the collection has an invalid description: " + e.getMessage());
        }
    }

    FieldWriter write(FieldWriter writer) {
        return writer.writeString(title).writeString(author).writeString(year).writeString(language);
    }

    /** Omits the fields, so that no log line or exception message can contain them. */
    @Override
    public String toString() {
        return "Description";
    }
}
