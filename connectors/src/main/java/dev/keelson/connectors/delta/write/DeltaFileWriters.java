package dev.keelson.connectors.delta.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.formats.parquet.ParquetWriteOptions;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.TableWriteFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Creates the writers of the Parquet files of a Delta table. */
public final class DeltaFileWriters {
  /** File systems allow 255 bytes per name, and S3 allows 1,024 per key. */
  private static final int MAX_DIRECTORY_LENGTH = 250;

  private DeltaFileWriters() {}

  public static PartitionedWriter createWriter(
      TableFormat table,
      TableWriteFormat format,
      TableLayout layout,
      String directoryUri,
      String writerName) {
    Set<String> unindexedColumns = Set.copyOf(format.getUnindexedColumnsList());
    ParquetWriteOptions options =
        new ParquetWriteOptions(
            new ColumnMapping(format.getStoredNamesMap())::renameColumn,
            format.getFieldIdsMap(),
            name -> !unindexedColumns.contains(name));
    PartitionedWriter writer =
        new PartitionedWriter(
            table.getStore(),
            table.getFileFormat().withWriteOptions(options),
            layout,
            directoryUri,
            writerName,
            DeltaFileWriters::formatDirectories);
    writer.setValueFormatter(values -> padInstants(layout.getPartitionColumns(), values));
    return writer;
  }

  /**
   * Gives each instant six fractional digits, as Spark does. Delta 4.0 compares the texts to find
   * the files that a dynamic partition overwrite replaces.
   */
  private static List<PartitionValue> padInstants(
      List<Field> columns, List<PartitionValue> values) {
    List<PartitionValue> paddedValues = new ArrayList<>(values);
    for (int index = 0; index < values.size(); index++) {
      PartitionValue value = values.get(index);
      if (columns.get(index).type().kind() == TypeKind.TIMESTAMP_TZ && value.hasText()) {
        String[] parts = value.getText().split("[.Z]", -1);
        String text = parts[0] + "." + Strings.padEnd(parts[1], 6, '0') + "Z";
        paddedValues.set(index, value.toBuilder().setText(text).build());
      }
    }
    return paddedValues;
  }

  /**
   * Readers take partition values from the log, so values that are too long for a path get no
   * directory.
   */
  private static String formatDirectories(List<PartitionValue> values) {
    String directories = PartitionPaths.formatDirectories(values);
    return directories.getBytes(UTF_8).length <= MAX_DIRECTORY_LENGTH ? directories : "";
  }
}
