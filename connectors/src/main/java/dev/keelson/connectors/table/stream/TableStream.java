package dev.keelson.connectors.table.stream;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.protocol.plan.SourceVersion;
import dev.keelson.protocol.plan.VersionRange;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.VersionedStream;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.VersionedReader;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Reads a table as its snapshot, followed by the changes of its commits. They derive from the added
 * and removed files and their deletion vectors, so the table needs no change data feed.
 *
 * @param latestVersion gives the version that the job has pinned
 */
public record TableStream(
    ConnectorContext context,
    TableFormat format,
    Duration monitorInterval,
    TableSource.Bounded rows,
    Supplier<TableSnapshot> latestVersion)
    implements VersionedStream {
  @Override
  public TableSource.Bounded getSnapshot() {
    return rows;
  }

  @Override
  public boolean emitsRetractions() {
    return true;
  }

  @Override
  public VersionRange resolveStartRange() {
    String pinName = ObjectUris.resolveCanonicalUri(format.getTableUri());
    context.pins().beginRead(pinName);
    TableSnapshot snapshot = latestVersion.get();
    long number = snapshot.getVersion();
    LongAdder byteCount = new LongAdder();
    snapshot.forEachFile(file -> byteCount.add(FileChanges.estimateByteCount(file)));
    SourceVersion.Builder version =
        SourceVersion.newBuilder()
            .setNumber(number)
            .setByteCount(byteCount.sum())
            .setTimeMillis(
                context.pins().findOldestPinMillis(pinName).orElseGet(System::currentTimeMillis));
    format
        .getHistory()
        .readCommit(number)
        .map(LogCommit::computeDigest)
        .ifPresent(version::setDigest);
    return VersionRange.newBuilder().setEnd(version).setPinName(pinName).build();
  }

  @Override
  public VersionedReader openReader(
      int[] columns,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> positions,
      MalformedRecordHandler malformedRecordHandler) {
    return new TableStreamReader(
        this,
        Arrays.stream(columns).mapToObj(getColumns()::get).toList(),
        readerIndex,
        readerCount,
        positions);
  }

  TableLog openLog() {
    return format.openLog(context::createMemoryReservation);
  }

  /** Returns the error for a table whose changes since the job's version cannot be determined. */
  KeelsonException createDiscontinuityError(String cause) {
    return new KeelsonException(
        ErrorCode.INPUT_CHANGED,
        "Cannot read the changes of %s: %s. Start a new job, or for a materialized view use REFRESH MATERIALIZED VIEW ... FULL"
            .formatted(format.getDisplayName(), cause));
  }
}
