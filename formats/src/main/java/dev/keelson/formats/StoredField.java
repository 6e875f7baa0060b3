package dev.keelson.formats;

import java.util.List;

/**
 * A field of a record or of a file's schema, regardless of its type.
 *
 * @param fields those of its value, or of the elements of its array
 */
public record StoredField(String name, List<StoredField> fields) {}
