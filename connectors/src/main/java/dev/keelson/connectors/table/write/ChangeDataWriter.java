package dev.keelson.connectors.table.write;

import com.google.common.collect.Lists;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.connector.TableWriteFormat;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Stages the files of the change data feed. */
public final class ChangeDataWriter implements AutoCloseable {
  static final Field CHANGE_TYPE = new Field("_change_type", DataType.VARCHAR);

  // Indexed by whether the row is updated.
  private static final Column OLD_ROW_TYPES =
      ColumnValues.createColumn(DataType.VARCHAR, List.of("delete", "update_preimage"));
  private static final Column NEW_ROW_TYPES =
      ColumnValues.createColumn(DataType.VARCHAR, List.of("insert", "update_postimage"));

  private final PartitionedWriter files;

  public ChangeDataWriter(
      FileWriterFactory writers, String directoryUri, String writerName, MemoryReservation memory) {
    TableLayout layout = writers.layout();
    List<Field> columns = Stream.concat(layout.columns().stream(), Stream.of(CHANGE_TYPE)).toList();
    TableWriteFormat.Builder format =
        writers.format().toBuilder().addAllUnindexedColumns(Lists.transform(columns, Field::name));
    if (format.getStoredNamesCount() > 0) {
      format.putAllStoredNames(
          ColumnMapping.createMapping(List.of(CHANGE_TYPE), List.of(CHANGE_TYPE))
              .storedNamesByPath());
    }
    files =
        new FileWriterFactory(
                writers.target(),
                format.build(),
                new TableLayout(columns, layout.partitionIndexes()))
            .createFileWriter(directoryUri, writerName);
    files.setMemoryReservation(memory);
  }

  /**
   * Adds rows that leave the table. {@code isUpdated} selects, by index, those that have a new
   * version.
   */
  public void addOldRows(RowBatch rows, IntPredicate isUpdated) {
    addRows(rows, OLD_ROW_TYPES, isUpdated);
  }

  /**
   * Adds rows that enter the table. {@code isUpdated} selects, by index, those that have an old
   * version.
   */
  public void addNewRows(RowBatch rows, IntPredicate isUpdated) {
    addRows(rows, NEW_ROW_TYPES, isUpdated);
  }

  public List<StagedFile> completeFiles() {
    return files.completeFiles().stream()
        .map(file -> file.toBuilder().setContent(StagedFile.Content.CHANGE_DATA).build())
        .toList();
  }

  /**
   * Completes files that have only old rows of {@code originals}, which are of one partition. They
   * get the partition values of a {@linkplain FileEditor#describeCopy copy}.
   */
  public List<StagedFile> completeCopies(TableFormat format, List<FileSplit> originals) {
    return completeFiles().stream()
        .map(
            file ->
                FileEditor.describeCopy(file, format, originals).clearHasRemainingRows().build())
        .toList();
  }

  @Override
  public void close() {
    files.close();
  }

  private void addRows(RowBatch rows, Column changeTypes, IntPredicate isUpdated) {
    int[] typeIndexes = new int[rows.getRowCount()];
    Arrays.setAll(typeIndexes, rowIndex -> isUpdated.test(rowIndex) ? 1 : 0);
    Column[] columns = rows.getColumns().toArray(new Column[rows.getColumnCount() + 1]);
    columns[rows.getColumnCount()] = changeTypes.gather(typeIndexes, 0, typeIndexes.length);
    files.addBatch(new RowBatch(rows.getRowCount(), columns));
  }
}
