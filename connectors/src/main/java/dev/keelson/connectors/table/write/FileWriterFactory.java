package dev.keelson.connectors.table.write;

import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.protocol.connector.TableWriteFormat;

/**
 * Creates the writers of the Parquet files of a table, which have {@code format} and {@code
 * layout}.
 */
public record FileWriterFactory(TableTarget target, TableWriteFormat format, TableLayout layout) {

  public static FileWriterFactory createForTask(TableTarget target) {
    return new FileWriterFactory(target, target.getPlannedFormat(), target.layout());
  }

  /** Returns a reader of rows that the writers can take. */
  public TableFileReader createReader() {
    return new TableFileReader(target.format(), layout.columns());
  }

  public PartitionedWriter createFileWriter(String directoryUri, String writerName) {
    return target.format().createFileWriter(format, layout, directoryUri, writerName);
  }
}
