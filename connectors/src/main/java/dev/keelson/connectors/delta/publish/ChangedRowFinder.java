package dev.keelson.connectors.delta.publish;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.encoding.RowKeys;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.TableSource;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a table that have one of the keys of an upsert. */
final class ChangedRowFinder implements AutoCloseable {
  private static final int KEY_OVERHEAD_BYTES = 116;
  private static final int FILE_OVERHEAD_BYTES = 2000;

  /**
   * Held even if the reservation refuses it, because each set of keys costs a pass over the table.
   */
  private static final long MIN_KEY_BYTES = 4 << 20;

  private static final int PARALLEL_FILE_COUNT = 256;

  private final DeltaTarget target;
  private final Consumer<Consumer<FileAction>> fileTraversal;
  private final int[] keyIndexes;
  private final RowKeys keyEncoder;
  private final LongSummaryStatistics[] keyRanges;
  private final Map<String, ChangedFile> changedFilesByUri = new LinkedHashMap<>();
  private final MemoryReservation memory;

  /** For each key of the current search, whether a row of the table has it. */
  private Map<ByteString, AtomicBoolean> keys = new HashMap<>();

  private volatile @Nullable String repeatedKey;
  private long keyBytes;
  private long resultBytes;

  record ChangedFile(FileAction file, BitSet rowIndexes) {}

  /** {@code fileTraversal} passes each file to search to its argument. */
  ChangedRowFinder(DeltaTarget target, Consumer<Consumer<FileAction>> fileTraversal) {
    this.target = target;
    this.fileTraversal = fileTraversal;
    keyIndexes = Ints.toArray(target.keyIndexes());
    keyEncoder = new RowKeys(keyIndexes);
    keyRanges = new LongSummaryStatistics[keyIndexes.length];
    Arrays.setAll(keyRanges, _ -> new LongSummaryStatistics());
    memory = target.context().createMemoryReservation();
  }

  void addKeys(RowBatch rows) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      ByteString key = keyEncoder.encodeKey(rows, row);
      keys.put(key, new AtomicBoolean());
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
    return changedFilesByUri.values();
  }

  /** After {@link #findChangedFiles}, returns an added key that several of the rows have. */
  Optional<String> findRepeatedKey() {
    return Optional.ofNullable(repeatedKey);
  }

  @Override
  public void close() {
    memory.close();
  }

  private void searchTable() {
    ChunkBuffer<FileAction> files =
        new ChunkBuffer<>(
            PARALLEL_FILE_COUNT,
            chunk ->
                ParallelRequests.mapInParallel(chunk, this::searchFile).forEach(this::addResult));
    fileTraversal.accept(files);
    files.flush();
    keys = new HashMap<>();
    keyBytes = 0;
    Arrays.setAll(keyRanges, _ -> new LongSummaryStatistics());
    memory.resize(resultBytes);
  }

  private void addResult(ChangedFile result) {
    if (result.rowIndexes.isEmpty()) {
      return;
    }
    ChangedFile earlier = changedFilesByUri.putIfAbsent(result.file.uri(), result);
    if (earlier == null) {
      resultBytes += FILE_OVERHEAD_BYTES + result.rowIndexes.size() / Byte.SIZE;
      memory.resize(Math.max(memory.getReservedBytes(), resultBytes));
    } else {
      earlier.rowIndexes.or(result.rowIndexes);
    }
  }

  /** Several threads run it at once. */
  private ChangedFile searchFile(FileAction file) {
    TableSource.Bounded source =
        new DeltaFileReader(target.getStore(), target.format(), target.layout().columns())
            .openFiles(List.of(DeltaFileReader.describeFile(file)));
    List<Expression> conditions =
        IntStream.range(0, keyIndexes.length)
            .filter(index -> keyRanges[index].getCount() > 0)
            .mapToObj(this::createRangeCondition)
            .toList();
    ChangedFile result = new ChangedFile(file, new BitSet());
    if (source.listSplits(keyIndexes, conditions).isEmpty()) {
      return result;
    }
    RowKeys encoder = new RowKeys(IntStream.range(0, keyIndexes.length).toArray());
    AtomicInteger rowCount = new AtomicInteger();
    try (MemoryReservation readMemory = target.context().createMemoryReservation()) {
      DeltaFileReader.readColumns(
          source,
          keyIndexes,
          List.of(),
          readMemory,
          batch -> {
            int firstRow = rowCount.getAndAdd(batch.getRowCount());
            for (int row = 0; row < batch.getRowCount(); row++) {
              AtomicBoolean isFound = keys.get(encoder.encodeKey(batch, row));
              if (isFound != null) {
                if (isFound.getAndSet(true) && repeatedKey == null) {
                  repeatedKey = formatKey(batch, row);
                }
                result.rowIndexes.set(firstRow + row);
              }
            }
          });
    }
    return result;
  }

  private String formatKey(RowBatch keyColumns, int rowIndex) {
    StringJoiner text = new StringJoiner(", ");
    for (int index = 0; index < keyIndexes.length; index++) {
      Field column = target.layout().columns().get(keyIndexes[index]);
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
