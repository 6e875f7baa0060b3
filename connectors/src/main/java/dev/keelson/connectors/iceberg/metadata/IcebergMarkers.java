package dev.keelson.connectors.iceberg.metadata;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.table.format.TableMarkers;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Keeps fencing tokens and commit markers in table properties, which outlast other engines' expiry
 * and replacement. No requirement covers a property, so each change of one also moves the main
 * branch.
 *
 * <p>A token is in the key of its property. A delayed request can therefore add a lower token, but
 * cannot overwrite a higher one.
 *
 * @param table is null if it does not exist
 * @param mayHavePendingWrite whether a request that this process has sent can still be applied
 */
record IcebergMarkers(
    String displayName, @Nullable TableMetadata table, boolean mayHavePendingWrite)
    implements TableMarkers {
  static final String PREFIX = "keelson.v1.";
  private static final String EPOCH_PREFIX = PREFIX + "epoch.";
  private static final String STREAM_PREFIX = PREFIX + "stream.";
  private static final String BATCH_PREFIX = PREFIX + "batch.";
  private static final String LOAD_PREFIX = PREFIX + "load.";
  private static final String LAST_FILE_KEY = PREFIX + "last-stream-file";

  /** Far longer than a decided commit stays unconfirmed, after which nothing reads its marker. */
  private static final Duration BATCH_MARKER_RETENTION = Duration.ofDays(30);

  /** This many markers of load keys stay beyond {@link #BATCH_MARKER_RETENTION}. */
  private static final int MIN_RETAINED_LOAD_COUNT = 10_000;

  /** The value of a marker's property. {@code version} is that of the commit's snapshot. */
  private record Entry(long sequenceNumber, long digest, long version, long timeMillis) {
    String formatValue() {
      return sequenceNumber + "," + digest + "," + version + "," + timeMillis;
    }
  }

  private Map<String, String> getProperties() {
    return table == null ? Map.of() : table.properties();
  }

  private Stream<String> listKeys(String prefix) {
    return getProperties().keySet().stream().filter(key -> key.startsWith(prefix));
  }

  private long[] parseNumbers(String key, String text, char separator, int expectedCount) {
    long[] numbers =
        Splitter.on(separator)
            .splitToStream(text)
            .map(Longs::tryParse)
            .takeWhile(Objects::nonNull)
            .mapToLong(Long::longValue)
            .toArray();
    if (numbers.length != expectedCount) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "Another writer has changed the property '%s' of %s".formatted(key, displayName));
    }
    return numbers;
  }

  private Optional<Entry> findEntry(String key) {
    return Optional.ofNullable(getProperties().get(key))
        .map(value -> parseNumbers(key, value, ',', 4))
        .map(numbers -> new Entry(numbers[0], numbers[1], numbers[2], numbers[3]));
  }

  static String getMarkerKey(SinkCommit commit) {
    return (commit.isStream() ? STREAM_PREFIX : BATCH_PREFIX) + commit.ownerId();
  }

  private static String getTokenPrefix(String clusterId) {
    return EPOCH_PREFIX + clusterId + ".";
  }

  @Override
  public FencingToken getToken(String clusterId) {
    String prefix = getTokenPrefix(clusterId);
    return listKeys(prefix)
        .map(key -> parseNumbers(key, key.substring(prefix.length()), '.', 2))
        .max(Arrays::compare)
        .map(numbers -> new FencingToken(clusterId, numbers[0], numbers[1]))
        .orElse(new FencingToken(clusterId, 0));
  }

  /** Without a main branch, a replacement can restore what an earlier request has asserted. */
  @Override
  public boolean hasSeenToken(FencingToken token) {
    return table != null
        && table.currentSnapshot() != null
        && !mayHavePendingWrite
        && TableMarkers.super.hasSeenToken(token);
  }

  @Override
  public Optional<CommitMarker> findMarker(SinkCommit commit) {
    return findEntry(getMarkerKey(commit))
        .map(entry -> new CommitMarker(entry.sequenceNumber(), entry.digest()));
  }

  @Override
  public boolean needsRenewal(SinkCommit commit) {
    return false;
  }

  @Override
  public boolean hasLoadMarker(String loadId) {
    return getProperties().containsKey(LOAD_PREFIX + loadId);
  }

  @Override
  public Optional<VersionMarker> findVersionMarker(SinkCommit commit) {
    return findEntry(getMarkerKey(commit))
        .map(entry -> new VersionMarker(entry.version(), entry.timeMillis()));
  }

  @Override
  public List<String> getStreamOwnerIds() {
    return listKeys(STREAM_PREFIX)
        .filter(key -> findEntry(key).orElseThrow().sequenceNumber() > 0)
        .map(key -> key.substring(STREAM_PREFIX.length()))
        .toList();
  }

  @Override
  public long getLastFileId() {
    return parseNumbers(LAST_FILE_KEY, getProperties().getOrDefault(LAST_FILE_KEY, "0"), ',', 1)[0];
  }

  @Override
  public void checkRetention() {}

  /** If the ancestors end at an expired snapshot, the stream's last file decides instead. */
  @Override
  public void checkMarkerInHistory(SinkCommit commit) {
    Entry entry = findEntry(getMarkerKey(commit)).orElse(null);
    if (table == null || entry == null) {
      return;
    }
    Snapshot snapshot = table.currentSnapshot();
    while (snapshot != null
        && snapshot.sequenceNumber() > entry.version()
        && snapshot.parentId() != null) {
      snapshot = table.snapshot(snapshot.parentId());
      if (snapshot == null) {
        return;
      }
    }
    if (snapshot == null || snapshot.sequenceNumber() != entry.version()) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s was replaced or rolled back, and lacks version %d of stream job %s. Set that snapshot as the current one and continue with --resume, or replace the table with CREATE OR REPLACE TABLE and start a new job"
              .formatted(displayName, entry.version(), commit.ownerId()));
    }
  }

  /**
   * Applies {@code update}, which is none of files or metadata, to the {@code properties} of the
   * next {@code version}.
   */
  void applyUpdate(TableUpdate update, long version, Map<String, String> properties) {
    long nowMillis = System.currentTimeMillis();
    switch (update) {
      case TableUpdate.RecordToken(FencingToken token) -> {
        String prefix = getTokenPrefix(token.clusterId());
        listKeys(prefix).forEach(properties::remove);
        properties.put(prefix + token.epoch() + "." + token.attempt(), "true");
      }
      case TableUpdate.RecordMarker(SinkCommit commit, CommitMarker marker) -> {
        listExpiredKeys(nowMillis - BATCH_MARKER_RETENTION.toMillis()).forEach(properties::remove);
        properties.put(
            getMarkerKey(commit),
            new Entry(marker.sequenceNumber(), marker.digest(), version, nowMillis).formatValue());
      }
      case TableUpdate.RecordLoad(String loadId) ->
          properties.put(LOAD_PREFIX + loadId, new Entry(1, 0, version, nowMillis).formatValue());
      case TableUpdate.ReleaseStream(String ownerId) ->
          properties.put(
              STREAM_PREFIX + ownerId, new Entry(0, 0, version, nowMillis).formatValue());
      case TableUpdate.RecordLastFile(long fileId) ->
          properties.put(LAST_FILE_KEY, Long.toString(fileId));
      // Every marker has its version.
      case TableUpdate.RecordVersion _ -> {}
      case TableUpdate.AddFile _,
          TableUpdate.RemoveFile _,
          TableUpdate.AddChangeFile _,
          TableUpdate.SetMetadata _ ->
          throw new IllegalArgumentException(update + " is no marker");
    }
  }

  private Stream<String> listExpiredKeys(long cutoffMillis) {
    ToLongFunction<String> timeOfKey = key -> findEntry(key).orElseThrow().timeMillis();
    return Stream.concat(
            listKeys(BATCH_PREFIX),
            listKeys(LOAD_PREFIX)
                .sorted(Comparator.comparingLong(timeOfKey).reversed())
                .skip(MIN_RETAINED_LOAD_COUNT))
        .filter(key -> timeOfKey.applyAsLong(key) < cutoffMillis);
  }
}
