package dev.keelson.connectors.table.publish;

import com.google.common.hash.HashCode;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.connectors.file.metadata.ConditionFilter;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.read.RowIdSource;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.connectors.table.write.FileEditor;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.RowKeys;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.storage.ChunkBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of a table that have one of the keys of an upsert. */
final class ChangedRowFinder implements AutoCloseable {
  private static final int KEY_OVERHEAD_BYTES = 140;

  /** The filter fits a core's cache, and passes 1% of the other rows for 20,000 keys. */
  private static final int FILTER_BIT_COUNT = 1 << 21;

  private static final int FILE_OVERHEAD_BYTES = 2000;

  /**
   * Held even if the reservation refuses it, because each set of keys costs a pass over the table.
   */
  private static final long MIN_KEY_BYTES = 4 << 20;

  private static final int PARALLEL_FILE_COUNT = 256;

  private final TableTarget target;
  private final FileCodec codec;
  private final FileSearch fileSearch;
  private final int[] keyIndexes;
  private final RowKeys keyEncoder;
  private final LongSummaryStatistics[] keyRanges;
  private final Map<HashCode, ChangedFile> changedFilesByKey = new LinkedHashMap<>();
  private final MemoryReservation memory;

  /** A bit for the hash of each key of the current search. It spares encoding most other keys. */
  private final BitSet keyFilter = new BitSet();

  private final RoaringBitmap foundOrdinals = new RoaringBitmap();
  private Map<HashedKey, SearchedKey> keys = new HashMap<>();

  private volatile @Nullable String repeatedKey;
  private long keyBytes;
  private long resultBytes;

  /** Emits the files to search, and may omit those that cannot match {@code filter}. */
  @FunctionalInterface
  interface FileSearch {
    void forEachMatchingFile(RangeFilter filter, Consumer<TableFile> output);

    /** {@code traversal} passes each file to its argument. */
    static FileSearch ofTraversal(FileCodec codec, Consumer<Consumer<TableFile>> traversal) {
      return (filter, output) ->
          traversal.accept(
              file -> {
                if (codec.canMatch(file, filter)) {
                  output.accept(file);
                }
              });
    }
  }

  record ChangedFile(TableFile file, FileEditor.Removal removal) {}

  /** The hash code of a ByteString is equal for many integers, so that of the row is added. */
  private record HashedKey(long hash, ByteString bytes) {}

  private record SearchedKey(int ordinal, AtomicBoolean isFound) {}

  ChangedRowFinder(TableTarget target, FileCodec codec, FileSearch fileSearch) {
    this.codec = codec;
    this.target = target;
    this.fileSearch = fileSearch;
    keyIndexes = Ints.toArray(target.keyIndexes());
    keyEncoder = new RowKeys(keyIndexes);
    keyRanges = new LongSummaryStatistics[keyIndexes.length];
    Arrays.setAll(keyRanges, _ -> new LongSummaryStatistics());
    memory = target.context().createMemoryReservation();
  }

  /** Adds the keys of {@code rows}, which get no new version. */
  void addKeys(RowBatch rows) {
    addKeys(rows, _ -> -1);
  }

  /**
   * Adds the keys of new rows. {@code ordinals} gives each row index its number for {@link
   * #isFound}.
   */
  void addKeys(RowBatch rows, IntUnaryOperator ordinals) {
    long[] hashes = RowHasher.hashRows(rows, keyIndexes);
    for (int row = 0; row < rows.getRowCount(); row++) {
      ByteString key = keyEncoder.encodeKey(rows, row);
      keys.put(
          new HashedKey(hashes[row], key),
          new SearchedKey(ordinals.applyAsInt(row), new AtomicBoolean()));
      keyFilter.set(getFilterBit(hashes[row]));
      keyBytes += KEY_OVERHEAD_BYTES + key.size();
    }
    for (int index = 0; index < keyIndexes.length; index++) {
      if (rows.getColumn(keyIndexes[index]) instanceof LongColumn column) {
        Arrays.stream(column.getValues(), 0, column.getRowCount()).forEach(keyRanges[index]);
      }
    }
    if (!memory.tryResize(resultBytes + keyBytes) && keyBytes >= MIN_KEY_BYTES) {
      searchTable();
    }
  }

  /** Returns the files that hold one of the added keys. */
  Collection<ChangedFile> findChangedFiles() {
    if (!keys.isEmpty()) {
      searchTable();
    }
    return changedFilesByKey.values();
  }

  /**
   * After {@link #findChangedFiles}, returns whether a row of the table has the key of {@code
   * ordinal}.
   */
  boolean isFound(int ordinal) {
    return foundOrdinals.contains(ordinal);
  }

  /** After {@link #findChangedFiles}, returns an added key that several of the rows have. */
  Optional<String> findRepeatedKey() {
    return Optional.ofNullable(repeatedKey);
  }

  @Override
  public void close() {
    memory.close();
  }

  private static int getFilterBit(long hash) {
    return (int) (hash >>> Integer.SIZE) & (FILTER_BIT_COUNT - 1);
  }

  private void searchTable() {
    List<Expression> conditions =
        IntStream.range(0, keyIndexes.length)
            .filter(index -> keyRanges[index].getCount() > 0)
            .mapToObj(this::createRangeCondition)
            .toList();
    RangeFilter filter = new ConditionFilter(target.layout().columns(), conditions);
    ChunkBuffer<TableFile> files =
        new ChunkBuffer<>(
            PARALLEL_FILE_COUNT,
            chunk ->
                ParallelRequests.mapInParallel(chunk, file -> searchFile(file, conditions))
                    .forEach(this::addResult));
    fileSearch.forEachMatchingFile(filter, files);
    files.flush();
    keys.values().stream()
        .filter(key -> key.ordinal >= 0 && key.isFound.get())
        .forEach(key -> foundOrdinals.add(key.ordinal));
    keyFilter.clear();
    keys = new HashMap<>();
    keyBytes = 0;
    Arrays.setAll(keyRanges, _ -> new LongSummaryStatistics());
    memory.resize(resultBytes);
  }

  private void addResult(ChangedFile result) {
    FileEditor.Removal rows = result.removal;
    if (rows.positions().isEmpty()) {
      return;
    }
    ChangedFile earlier = changedFilesByKey.putIfAbsent(result.file.getKey(), result);
    if (earlier == null) {
      resultBytes += FILE_OVERHEAD_BYTES + rows.getRetainedBytes();
    } else {
      resultBytes -= earlier.removal.getRetainedBytes();
      earlier.removal.positions().or(rows.positions());
      earlier.removal.updatedPositions().or(rows.updatedPositions());
      resultBytes += earlier.removal.getRetainedBytes();
    }
    memory.resize(Math.max(memory.getReservedBytes(), resultBytes));
  }

  /** Several threads run it at once. */
  private ChangedFile searchFile(TableFile file, List<Expression> conditions) {
    FileEditor.Removal rows = new FileEditor.Removal(codec.describeFile(file));
    RowIdSource source =
        new RowIdSource(
            target.getStore(),
            new TableFileReader(target.format(), target.layout().columns())
                .openFiles(List.of(rows.file())));
    int[] keyColumns = IntStream.range(0, keyIndexes.length).toArray();
    RowKeys encoder = new RowKeys(keyColumns);
    try (MemoryReservation readMemory = target.context().createMemoryReservation()) {
      TableFileReader.readColumns(
          source,
          Ints.concat(keyIndexes, new int[] {source.getColumns().lastIndexOf(RowIds.POSITION)}),
          conditions,
          readMemory,
          batch -> {
            long[] hashes = RowHasher.hashRows(batch, keyColumns);
            for (int row = 0; row < batch.getRowCount(); row++) {
              if (keyFilter.get(getFilterBit(hashes[row]))
                  && keys.get(new HashedKey(hashes[row], encoder.encodeKey(batch, row)))
                      instanceof SearchedKey key) {
                if (key.isFound.getAndSet(true) && repeatedKey == null) {
                  repeatedKey = formatKey(target, batch, row);
                }
                rows.addRow(batch.getLongColumn(keyColumns.length).getLong(row), key.ordinal >= 0);
              }
            }
          });
    }
    return new ChangedFile(file, rows);
  }

  static String formatKey(TableTarget target, RowBatch keyColumns, int rowIndex) {
    StringJoiner text = new StringJoiner(", ");
    for (int index = 0; index < target.keyIndexes().size(); index++) {
      Field column = target.layout().columns().get(target.keyIndexes().get(index));
      text.add(
          column.name()
              + "="
              + ColumnValues.getText(column.type(), keyColumns.getColumn(index), rowIndex));
    }
    return text.toString();
  }

  /** Returns {@code key IS NULL OR key BETWEEN min AND max}, which prunes files by statistics. */
  private Expression createRangeCondition(int index) {
    Expression.Builder typed =
        Expression.newBuilder()
            .setType(TypeCodec.encodeType(target.layout().columns().get(keyIndexes[index]).type()));
    Expression key = typed.setColumnIndex(keyIndexes[index]).build();
    Expression min =
        typed.setLiteral(Literal.newBuilder().setLongValue(keyRanges[index].getMin())).build();
    Expression max =
        typed.setLiteral(Literal.newBuilder().setLongValue(keyRanges[index].getMax())).build();
    return createCall(
        BuiltInScalar.OR,
        createCall(BuiltInScalar.IS_NULL, key),
        createCall(
            BuiltInScalar.AND,
            createCall(BuiltInScalar.GREATER_OR_EQUAL, key, min),
            createCall(BuiltInScalar.LESS_OR_EQUAL, key, max)));
  }

  private static Expression createCall(BuiltInScalar function, Expression... arguments) {
    return Expression.newBuilder()
        .setType(TypeCodec.encodeType(DataType.BOOLEAN))
        .setCall(
            Call.newBuilder()
                .setFunctionName(function.getPlanName())
                .addAllArguments(List.of(arguments)))
        .build();
  }
}
