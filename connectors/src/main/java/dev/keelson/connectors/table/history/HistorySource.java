package dev.keelson.connectors.table.history;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.format.TableHistory;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectUris;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One row for each version of a table whose commit exists. A split is a range of versions. */
public record HistorySource(
    ConnectorContext context, TableFormat format, Supplier<TableSnapshot> snapshot)
    implements TableSource.Bounded {
  private static final List<Field> COLUMNS =
      List.of(
          new Field("version", DataType.BIGINT),
          new Field("timestamp", DataType.TIMESTAMP_TZ),
          new Field("operation", DataType.VARCHAR),
          new Field("operation_parameters", DataType.VARCHAR),
          new Field("engine", DataType.VARCHAR),
          new Field("added_file_count", DataType.BIGINT),
          new Field("removed_file_count", DataType.BIGINT));

  private static final int SPLIT_VERSION_COUNT = 1024;

  /** A storage request takes about as long as reading this many bytes. */
  private static final long REQUEST_BYTES = 64 << 10;

  @Override
  public List<Field> getColumns() {
    return COLUMNS;
  }

  @Override
  public List<Split> listSplits(int[] columns, List<Expression> conditions) {
    long lastVersion = snapshot.get().getVersion();
    // The pin keeps the commits until the job has read them.
    context.pins().pinTableSince(ObjectUris.resolveCanonicalUri(format.getTableUri()), 0);
    List<Split> splits = new ArrayList<>();
    for (List<Long> versions :
        Lists.partition(format.getHistory().listVersions(lastVersion), SPLIT_VERSION_COUNT)) {
      FileSplit range =
          FileSplit.newBuilder()
              .setStart(versions.getFirst())
              .setEnd(versions.getLast() + 1)
              .build();
      splits.add(
          new Split(
              range.toByteString(),
              versions.size(),
              versions.size() * REQUEST_BYTES,
              format.getTableUri()));
    }
    return splits;
  }

  @Override
  public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
    FileSplit range = Messages.parseMessage(FileSplit.parser(), split);
    TableHistory history = format.getHistory();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    rows.add(
        describeCommit(
            history
                .readCommit(range.getStart())
                .orElseThrow(() -> createMissingCommitError(range.getStart()))));
    long reachedVersion =
        history.forEachSuccessor(
            range.getStart(), range.getEnd() - 1, commit -> rows.add(describeCommit(commit)));
    if (reachedVersion != range.getEnd() - 1) {
      throw createMissingCommitError(reachedVersion + 1);
    }
    output.addBatch(
        ColumnValues.createBatch(Lists.transform(COLUMNS, Field::type), rows)
            .selectColumns(columns));
  }

  private static List<@Nullable Object> describeCommit(LogCommit commit) {
    CommitSummary summary = commit.summarize();
    return Arrays.<@Nullable Object>asList(
        commit.getVersion(),
        Instant.ofEpochMilli(summary.timeMillis()),
        summary.operation().orElse(null),
        summary.parameters().orElse(null),
        summary.engine().orElse(null),
        summary.addedFileCount(),
        summary.removedFileCount());
  }

  private KeelsonException createMissingCommitError(long version) {
    return new KeelsonException(
        ErrorCode.INPUT_CHANGED,
        "Version %d of %s was deleted while the history was read"
            .formatted(version, format.getDisplayName()));
  }
}
