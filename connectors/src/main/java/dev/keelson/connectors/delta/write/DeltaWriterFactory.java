package dev.keelson.connectors.delta.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.write.ColumnConstraints;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.write.SinkWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates the writers of tasks. They stage Parquet files in a directory of the table that belongs
 * to their job. Upserts are staged as rows, which the committer merges into the table's files.
 */
public final class DeltaWriterFactory {
  /** File systems allow 255 bytes per name, and S3 allows 1,024 per key. */
  private static final int MAX_DIRECTORY_LENGTH = 250;

  private DeltaWriterFactory() {}

  public static SinkWriter createWriter(DeltaTarget target, String jobId, String writerName) {
    if (target.mode() == Mode.UPSERT) {
      return new RowStagingWriter(target.context(), jobId, writerName);
    }
    PartitionedWriter writer =
        createFileWriter(target, target.layout(), target.getStagingUri(jobId), writerName);
    writer.setLengths(ColumnConstraints.ofLengths(target.definition().getTable()));
    if (target.mode() == Mode.OVERWRITE) {
      writer.reportEmptyOutput();
    }
    return writer;
  }

  public static PartitionedWriter createFileWriter(
      DeltaTarget target, TableLayout layout, String directoryUri, String writerName) {
    PartitionedWriter writer =
        new PartitionedWriter(
            target.getStore(),
            target.format(),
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
