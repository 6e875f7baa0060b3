package dev.keelson.connectors.file;

import dev.keelson.columnar.Field;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;

/** The {@code columns} of the rows of a {@link FileRange} of {@code file}. */
public record FileRead(ObjectMetadata file, long start, long end, List<Field> columns) {}
