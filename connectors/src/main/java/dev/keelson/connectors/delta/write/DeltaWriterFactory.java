package dev.keelson.connectors.delta.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.delta.schema.WriteFormats;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.formats.parquet.ParquetWriteOptions;
import dev.keelson.protocol.connector.DeltaWriteFormat;
import dev.keelson.protocol.connector.PartitionValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Creates the writers of the Parquet files of a table, which have {@code format} and {@code
 * layout}.
 */
public record DeltaWriterFactory(DeltaTarget target, DeltaWriteFormat format, TableLayout layout) {
  /** File systems allow 255 bytes per name, and S3 allows 1,024 per key. */
  private static final int MAX_DIRECTORY_LENGTH = 250;

  public static DeltaWriterFactory createForTask(DeltaTarget target) {
    return new DeltaWriterFactory(target, WriteFormats.getPlannedFormat(target), target.layout());
  }

  /** Returns a reader of rows that the writers can take. */
  public DeltaFileReader createReader() {
    return new DeltaFileReader(target.getStore(), target.format(), layout.columns());
  }

  public PartitionedWriter createFileWriter(String directoryUri, String writerName) {
    Set<String> unindexedColumns = Set.copyOf(format.getUnindexedColumnsList());
    ParquetWriteOptions options =
        new ParquetWriteOptions(
            new ColumnMapping(format.getStoredNamesMap())::renameColumn,
            format.getFieldIdsMap(),
            name -> !unindexedColumns.contains(name));
    PartitionedWriter writer =
        new PartitionedWriter(
            target.getStore(),
            target.format().withWriteOptions(options),
            layout,
            directoryUri,
            writerName,
            DeltaWriterFactory::formatDirectories);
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
