package dev.keelson.connectors.delta.publish;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.RowKeys;
import dev.keelson.connectors.delta.metadata.AddedFile;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.write.RowChanges;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Applies upserts by copy-on-write: it rewrites the files that hold a changed key, so the table
 * needs no reader feature. Surviving rows are written before changed ones, so rows that no longer
 * change end up in files that are not rewritten again. An instance merges one commit.
 */
final class DeltaMerger {
  private static final long FILE_ROW_COUNT = 1 << 17;

  /** Bounds the key set, at about 100 bytes per key. A larger commit takes several passes. */
  private static final long MAX_KEY_COUNT = Runtime.getRuntime().maxMemory() / 1024;

  private final DeltaTarget target;
  private final List<AddedFile> files;
  private final int[] keyIndexes;
  private final RowKeys keyEncoder;
  private final Set<ByteString> keys = new HashSet<>();
  private final LongSummaryStatistics[] keyRanges;
  private final Map<String, BitSet> replacedRowsByUri = new ConcurrentHashMap<>();
  private final List<StagedFile> writtenFiles = new ArrayList<>();
  private long openRowCount;

  DeltaMerger(DeltaTarget target, List<AddedFile> files) {
    this.target = target;
    this.files = files;
    keyIndexes = Ints.toArray(target.keyIndexes());
    keyEncoder = new RowKeys(keyIndexes);
    keyRanges = new LongSummaryStatistics[keyIndexes.length];
    clearKeys();
  }

  FileChanges mergeChanges(Iterable<ByteString> pendingWrites, RewrittenFiles rewrittenFiles) {
    if (!files.isEmpty()) {
      RowStagingWriter.readRows(target.getStore(), pendingWrites, this::addKeys);
      markReplacedRows();
    }
    List<AddedFile> removedFiles =
        files.stream().filter(file -> replacedRowsByUri.containsKey(file.uri())).toList();
    try (PartitionedWriter writer = rewrittenFiles.createWriter()) {
      removedFiles.forEach(file -> copySurvivingRows(file, writer));
      RowStagingWriter.readRows(
          target.getStore(),
          pendingWrites,
          changes -> writeRows(RowChanges.selectRows(changes, false), writer));
      writtenFiles.addAll(writer.completeFiles());
    }
    return new FileChanges(writtenFiles, removedFiles);
  }

  private void addKeys(RowBatch changes) {
    for (int row = 0; row < changes.getRowCount(); row++) {
      keys.add(keyEncoder.encodeKey(changes, row));
    }
    for (int index = 0; index < keyIndexes.length; index++) {
      if (changes.getColumn(keyIndexes[index]) instanceof LongColumn column) {
        Arrays.stream(column.getValues(), 0, column.getRowCount()).forEach(keyRanges[index]);
      }
    }
    if (keys.size() >= MAX_KEY_COUNT) {
      markReplacedRows();
    }
  }

  private void clearKeys() {
    keys.clear();
    Arrays.setAll(keyRanges, _ -> new LongSummaryStatistics());
  }

  private void markReplacedRows() {
    if (keys.isEmpty()) {
      return;
    }
    List<Expression> conditions =
        IntStream.range(0, keyIndexes.length)
            .filter(index -> keyRanges[index].getCount() > 0)
            .mapToObj(this::createRangeCondition)
            .toList();
    ParallelRequests.runInParallel(files, file -> markReplacedRows(file, conditions));
    clearKeys();
  }

  private void markReplacedRows(AddedFile file, List<Expression> conditions) {
    TableSource.Bounded source = new DeltaFileReader(target).openFiles(List.of(file));
    if (source.listSplits(keyIndexes, conditions).isEmpty()) {
      return;
    }
    RowKeys encoder = new RowKeys(IntStream.range(0, keyIndexes.length).toArray());
    AtomicInteger rowCount = new AtomicInteger();
    DeltaFileReader.readColumns(
        source,
        keyIndexes,
        batch -> {
          int firstRow = rowCount.getAndAdd(batch.getRowCount());
          for (int row = 0; row < batch.getRowCount(); row++) {
            if (keys.contains(encoder.encodeKey(batch, row))) {
              replacedRowsByUri.computeIfAbsent(file.uri(), _ -> new BitSet()).set(firstRow + row);
            }
          }
        });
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

  private void copySurvivingRows(AddedFile file, PartitionedWriter writer) {
    BitSet replacedRows = requireNonNull(replacedRowsByUri.get(file.uri()));
    AtomicInteger rowCount = new AtomicInteger();
    new DeltaFileReader(target)
        .readFiles(
            List.of(file),
            batch -> {
              int firstRow = rowCount.getAndAdd(batch.getRowCount());
              int[] rows =
                  IntStream.range(0, batch.getRowCount())
                      .filter(row -> !replacedRows.get(firstRow + row))
                      .toArray();
              writeRows(batch.gather(rows, 0, rows.length), writer);
            });
  }

  private void writeRows(RowBatch rows, PartitionedWriter writer) {
    writer.addBatch(rows);
    openRowCount += rows.getRowCount();
    if (openRowCount >= FILE_ROW_COUNT) {
      writtenFiles.addAll(writer.completeFiles());
      openRowCount = 0;
    }
  }
}
