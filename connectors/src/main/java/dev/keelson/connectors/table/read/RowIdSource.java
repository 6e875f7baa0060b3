package dev.keelson.connectors.table.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.parquet.RowPositions;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectStore;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of {@code files}, whose splits are parts of Parquet files, followed by their {@link
 * RowIds}.
 */
public record RowIdSource(ObjectStore store, TableSource.Bounded files)
    implements TableSource.Bounded {
  /** Returns the value of {@link RowIds#FILE}: all that a reader of the whole file needs. */
  private static byte[] encodeFile(FileSplit split) {
    FileSplit.Builder file =
        FileSplit.newBuilder()
            .setUri(split.getUri())
            .setLength(split.getLength())
            .addAllPartitionValues(split.getPartitionValuesList())
            .putAllStoredNames(new TreeMap<>(split.getStoredNamesMap()));
    if (split.hasDeletionVector()) {
      file.setDeletionVector(split.getDeletionVector());
    }
    if (split.hasFieldIds()) {
      file.setFieldIds(split.getFieldIds());
    }
    return file.build().toByteArray();
  }

  public static FileSplit decodeFile(ByteString value) {
    return Messages.parseMessage(FileSplit.parser(), value);
  }

  /** Returns the positions of the rows of {@code split}. */
  public static RoaringBitmap listPositions(ObjectStore store, FileSplit split) {
    DataFile file = DataFile.ofSplit(split);
    return RowPositions.listPositions(
        store,
        new FileRead(
            file.object(), split.getStart(), split.getEnd(), List.of(), file.deletionVector()));
  }

  @Override
  public List<Field> getColumns() {
    return Stream.concat(files.getColumns().stream(), RowIds.COLUMNS.stream()).toList();
  }

  @Override
  public List<Split> listSplits(int[] columns, List<Expression> conditions) {
    return files.listSplits(selectDataColumns(columns), selectDataConditions(conditions));
  }

  @Override
  public List<Split> listParts(ByteString split, int start, int end, int[] columns) {
    return files.listParts(split, start, end, selectDataColumns(columns));
  }

  @Override
  public Predicate<ByteString> createSplitFilter(List<Expression> conditions) {
    return files.createSplitFilter(selectDataConditions(conditions));
  }

  @Override
  public OptionalDouble estimateRangeFraction(int column, long min, long max) {
    return isDataColumn(column)
        ? files.estimateRangeFraction(column, min, max)
        : OptionalDouble.empty();
  }

  @Override
  public OptionalLong estimateDistinctCount(int column) {
    return isDataColumn(column) ? files.estimateDistinctCount(column) : OptionalLong.empty();
  }

  @Override
  public SplitReader openSplits(List<ByteString> splits, int[] columns, MemoryReservation memory) {
    SplitReader rows = files.openSplits(splits, selectDataColumns(columns), memory);
    Iterator<FileSplit> remainingSplits =
        Messages.parseMessages(FileSplit.parser(), splits).iterator();
    return new SplitReader() {
      @Override
      public void readNextSplit(BatchConsumer output) {
        FileSplit split = remainingSplits.next();
        byte[] file = encodeFile(split);
        PeekableIntIterator positions = listPositions(store, split).getIntIterator();
        // The reader does not see the filters of output, so it drops no row before it is numbered.
        rows.readNextSplit(batch -> output.addBatch(addRowIds(batch, columns, file, positions)));
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  @Override
  public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
    try (SplitReader reader = openSplits(List.of(split), columns, new FixedReservation())) {
      reader.readNextSplit(output);
    }
  }

  private RowBatch addRowIds(
      RowBatch batch, int[] columns, byte[] file, PeekableIntIterator positions) {
    int rowCount = batch.getRowCount();
    long[] batchPositions = new long[rowCount];
    Arrays.setAll(batchPositions, _ -> positions.next());
    List<Supplier<Column>> rowIds =
        List.of(
            () -> ColumnValues.createConstant(RowIds.FILE.type(), file, rowCount),
            () -> new LongColumn(rowCount, batchPositions, null));
    Iterator<Column> dataColumns = batch.getColumns().iterator();
    return new RowBatch(
        rowCount,
        Arrays.stream(columns)
            .mapToObj(
                column ->
                    isDataColumn(column)
                        ? dataColumns.next()
                        : rowIds.get(column - files.getColumns().size()).get())
            .toArray(Column[]::new));
  }

  private boolean isDataColumn(int column) {
    return column < files.getColumns().size();
  }

  private int[] selectDataColumns(int[] columns) {
    return Arrays.stream(columns).filter(this::isDataColumn).toArray();
  }

  private List<Expression> selectDataConditions(List<Expression> conditions) {
    return conditions.stream().filter(this::readsOnlyDataColumns).toList();
  }

  private boolean readsOnlyDataColumns(Expression expression) {
    return expression.hasColumnIndex()
        ? isDataColumn(expression.getColumnIndex())
        : expression.getCall().getArgumentsList().stream().allMatch(this::readsOnlyDataColumns);
  }
}
