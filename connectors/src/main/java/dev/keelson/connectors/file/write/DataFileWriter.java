package dev.keelson.connectors.file.write;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.FormatWriter;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUpload;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes the rows of one partition to one file. */
public final class DataFileWriter implements BatchConsumer, AutoCloseable {
  private final List<Field> columns;
  private final StagedFile.Builder file;
  private final ObjectUpload upload;
  private final FormatWriter writer;
  private final BitSet columnsWithNulls = new BitSet();

  /**
   * Starts the file at {@code uri}, which stores {@code columns}, and closes {@code upload} with
   * it.
   */
  public DataFileWriter(
      ObjectUpload upload,
      FileFormat format,
      List<Field> columns,
      String uri,
      List<PartitionValue> partitionValues) {
    this.columns = columns;
    file = StagedFile.newBuilder().setUri(uri).addAllPartitionValues(partitionValues);
    this.upload = upload;
    try {
      writer = format.createWriter(columns, upload);
    } catch (RuntimeException e) {
      upload.close();
      throw e;
    }
  }

  @Override
  public void addBatch(RowBatch batch) {
    writer.addBatch(batch);
    file.setRowCount(file.getRowCount() + batch.getRowCount());
    for (int index = columnsWithNulls.nextClearBit(0);
        index < columns.size();
        index = columnsWithNulls.nextClearBit(index + 1)) {
      Column column = batch.getColumn(index);
      if (column.getNulls() != null
          && IntStream.range(0, batch.getRowCount()).anyMatch(column::isNull)) {
        columnsWithNulls.set(index);
        file.addColumnsWithNulls(columns.get(index).name());
      }
    }
  }

  public long getRowCount() {
    return file.getRowCount();
  }

  public long getWrittenBytes() {
    return writer.getWrittenBytes();
  }

  /** Makes the file durable and closes this writer. No other file may ever have its name. */
  public StagedFile completeFile() {
    return finishFile(upload::completeUniqueName);
  }

  /** Like {@link #completeFile}, for a name that is used again. */
  public void replaceFile() {
    var _ = finishFile(upload::complete);
  }

  private StagedFile finishFile(Supplier<ObjectMetadata> completion) {
    try (upload) {
      writer.finishFile();
      return file.setLength(completion.get().length())
          .addAllColumnStatistics(writer.listStatistics())
          .build();
    }
  }

  /**
   * Like {@link #completeFile}, but never replaces a file; see {@link
   * ObjectUpload#completeIfAbsent}.
   */
  public boolean completeIfAbsent() {
    try (upload) {
      writer.finishFile();
      return upload.completeIfAbsent();
    }
  }

  @Override
  public void close() {
    upload.close();
  }
}
