package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.table.format.TableMarkers;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps fencing tokens and commit markers in {@code txn} actions, which every Delta writer carries
 * through checkpoints and overwrites.
 */
public record DeltaTransactions(DeltaSnapshot snapshot) implements TableMarkers {
  private static final String EPOCH_PREFIX = "keelson/v1/epoch/";
  private static final String ATTEMPT_PREFIX = "keelson/v1/attempt/";
  private static final String STREAM_PREFIX = "keelson/v1/stream/";
  private static final String BATCH_PREFIX = "keelson/v1/batch/";
  private static final String LOAD_PREFIX = "keelson/v1/load/";
  private static final String DIGEST_PREFIX = "keelson/v1/digest/";
  private static final String VERSION_SUFFIX = "/version";
  private static final String LAST_FILE_ID = "keelson/v1/last-stream-file";

  /** Far longer than a decided commit stays unconfirmed, after which nothing reads its marker. */
  private static final Duration BATCH_MARKER_RETENTION = Duration.ofDays(30);

  /** This many markers of load keys stay beyond {@link #BATCH_MARKER_RETENTION}. */
  private static final int MIN_RETAINED_LOAD_COUNT = 10_000;

  /** With this property, other engines drop older {@code txn} actions from their checkpoints. */
  private static final String RETENTION_PROPERTY = "delta.setTransactionRetentionDuration";

  private static final Duration MIN_RETENTION = Duration.ofDays(7);
  private static final Duration RENEWAL_INTERVAL = Duration.ofDays(1);

  @Override
  public FencingToken getToken(String clusterId) {
    return new FencingToken(
        clusterId,
        snapshot.getTransactionVersion(EPOCH_PREFIX + clusterId),
        snapshot.getTransactionVersion(ATTEMPT_PREFIX + clusterId));
  }

  @Override
  public void checkRetention() {
    checkRetention(snapshot.getTableUri(), snapshot.getTableMetadata());
  }

  /**
   * Refuses a table that could forget a token or a marker while a commit is still being retried.
   */
  public static void checkRetention(String tableUri, DeltaMetadata metadata) {
    Optional<String> text = metadata.getProperty(RETENTION_PROPERTY);
    if (text.isPresent()
        && text.flatMap(DeltaRetention::parseInterval)
                .orElse(Duration.ZERO)
                .compareTo(MIN_RETENTION)
            < 0) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Cannot write Delta table %s exactly once: %s is '%s'; unset it, or set at least 'interval %d days'"
              .formatted(tableUri, RETENTION_PROPERTY, text.get(), MIN_RETENTION.toDays()));
    }
  }

  @Override
  public boolean needsRenewal(SinkCommit commit) {
    JsonNode marker = snapshot.getTransactions().get(getSequenceId(commit));
    return marker != null
        && snapshot.getProperty(RETENTION_PROPERTY).isPresent()
        && System.currentTimeMillis() - marker.path("lastUpdated").asLong()
            >= RENEWAL_INTERVAL.toMillis();
  }

  public static List<ObjectNode> createTokenEntries(FencingToken token) {
    return List.of(
        createEntry(EPOCH_PREFIX + token.clusterId(), token.epoch()),
        createEntry(ATTEMPT_PREFIX + token.clusterId(), token.attempt()));
  }

  public boolean hasStreamMarker() {
    return snapshot.getTransactions().keySet().stream()
        .anyMatch(id -> id.startsWith(STREAM_PREFIX));
  }

  @Override
  public Optional<CommitMarker> findMarker(SinkCommit commit) {
    return Optional.ofNullable(snapshot.getTransactions().get(getSequenceId(commit)))
        .map(
            marker ->
                new CommitMarker(
                    marker.path("version").asLong(),
                    snapshot.getTransactionVersion(DIGEST_PREFIX + commit.ownerId())));
  }

  /**
   * Records that the batch {@code commit} is {@code version} of its table. It expires like the
   * commit's marker.
   */
  public static ObjectNode createVersionMarkerEntry(SinkCommit commit, long version) {
    return createEntry(getSequenceId(commit) + VERSION_SUFFIX, version);
  }

  @Override
  public Optional<VersionMarker> findVersionMarker(SinkCommit commit) {
    return Optional.ofNullable(
            snapshot.getTransactions().get(getSequenceId(commit) + VERSION_SUFFIX))
        .map(
            marker ->
                new VersionMarker(
                    marker.path("version").asLong(), marker.path("lastUpdated").asLong()));
  }

  /** Records the file that a stream job has added last, or with 0 that it is unknown. */
  public static ObjectNode createLastFileEntry(long fileId) {
    return createEntry(LAST_FILE_ID, fileId);
  }

  @Override
  public long getLastFileId() {
    return snapshot.getTransactionVersion(LAST_FILE_ID);
  }

  public static List<ObjectNode> createMarkerEntries(SinkCommit commit, CommitMarker marker) {
    return List.of(
        createEntry(getSequenceId(commit), marker.sequenceNumber()),
        createEntry(DIGEST_PREFIX + commit.ownerId(), marker.digest()));
  }

  public static ObjectNode createLoadEntry(String loadId) {
    return createEntry(LOAD_PREFIX + loadId, 1);
  }

  @Override
  public boolean hasLoadMarker(String loadId) {
    return snapshot.getTransactions().containsKey(LOAD_PREFIX + loadId);
  }

  /** Returns whether {@code entry} sets the marker of the owner of {@code commit}. */
  public static boolean isMarkerEntry(JsonNode entry, SinkCommit commit) {
    return entry.has("txn") && entry.at("/txn/appId").asText().equals(getSequenceId(commit));
  }

  @Override
  public List<String> getStreamOwnerIds() {
    return snapshot.getTransactions().keySet().stream()
        .filter(id -> id.startsWith(STREAM_PREFIX) && snapshot.getTransactionVersion(id) > 0)
        .map(id -> id.substring(STREAM_PREFIX.length()))
        .toList();
  }

  /** Records that the table no longer holds the results of a stream job. */
  public static ObjectNode createReleaseEntry(String streamOwnerId) {
    return createEntry(STREAM_PREFIX + streamOwnerId, 0);
  }

  /** Keeps the markers of old batch jobs out of the next checkpoint. */
  public void expireBatchMarkers() {
    long cutoffMillis = System.currentTimeMillis() - BATCH_MARKER_RETENTION.toMillis();
    Map<String, JsonNode> transactions = snapshot.getTransactions();
    for (Map.Entry<String, JsonNode> entry : Map.copyOf(transactions).entrySet()) {
      if (entry.getKey().startsWith(BATCH_PREFIX)
          && getUpdateMillis(entry.getValue()) < cutoffMillis) {
        transactions.remove(entry.getKey());
        transactions.remove(DIGEST_PREFIX + entry.getKey().substring(BATCH_PREFIX.length()));
      }
    }
    transactions.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(LOAD_PREFIX))
        .sorted(Comparator.comparingLong(entry -> -getUpdateMillis(entry.getValue())))
        .skip(MIN_RETAINED_LOAD_COUNT)
        .filter(entry -> getUpdateMillis(entry.getValue()) < cutoffMillis)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(transactions::remove);
  }

  private static long getUpdateMillis(JsonNode transaction) {
    return transaction.path("lastUpdated").asLong(Long.MAX_VALUE);
  }

  private static String getSequenceId(SinkCommit commit) {
    return (commit.isStream() ? STREAM_PREFIX : BATCH_PREFIX) + commit.ownerId();
  }

  private static ObjectNode createEntry(String applicationId, long version) {
    return DeltaJson.createEntry(
        "txn",
        DeltaJson.createObject()
            .put("appId", applicationId)
            .put("version", version)
            .put("lastUpdated", System.currentTimeMillis()));
  }
}
