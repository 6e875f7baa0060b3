package dev.keelson.connectors.delta.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.CommitSummary;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One row for each version of a Delta table whose commit file exists. A split is a range of
 * versions.
 */
public record HistorySource(
    ConnectorContext context, String tableUri, Supplier<DeltaSnapshot> snapshot)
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
    long endVersion = snapshot.get().getVersion() + 1;
    // The pin keeps the commit files until the job has read them.
    context.pins().pinTableSince(ObjectUris.resolveCanonicalUri(tableUri), 0);
    List<Split> splits = new ArrayList<>();
    for (long start = getLogFiles().findFirstVersion(endVersion - 1);
        start < endVersion;
        start += SPLIT_VERSION_COUNT) {
      long count = Math.min(SPLIT_VERSION_COUNT, endVersion - start);
      FileSplit range = FileSplit.newBuilder().setStart(start).setEnd(start + count).build();
      splits.add(new Split(range.toByteString(), count, count * REQUEST_BYTES, tableUri));
    }
    return splits;
  }

  @Override
  public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
    FileSplit range = Messages.parseMessage(FileSplit.parser(), split);
    List<List<@Nullable Object>> rows =
        ParallelRequests.mapInParallel(
            LongStream.range(range.getStart(), range.getEnd()).boxed().toList(),
            this::describeVersion);
    output.addBatch(
        ColumnValues.createBatch(Lists.transform(COLUMNS, Field::type), rows)
            .selectColumns(columns));
  }

  private List<@Nullable Object> describeVersion(long version) {
    String uri = getLogFiles().getCommitUri(version);
    ObjectMetadata file =
        context
            .objectStore()
            .getMetadata(uri)
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.INPUT_CHANGED, uri + " was deleted while the history was read"));
    CommitFile commit = CommitFile.readCommit(context.objectStore(), file);
    CommitSummary summary = new CommitSummary(commit);
    JsonNode information = summary.getInformation();
    return Arrays.<@Nullable Object>asList(
        version,
        Instant.ofEpochMilli(TimeTravel.getCommitMillis(file, information)),
        information.path("operation").textValue(),
        information.optional("operationParameters").map(JsonNode::toString).orElse(null),
        information.path("engineInfo").textValue(),
        summary.getAddedFileCount(),
        summary.getRemovedFileCount());
  }

  private DeltaLogFiles getLogFiles() {
    return DeltaLogFiles.ofTable(context.objectStore(), tableUri);
  }
}
