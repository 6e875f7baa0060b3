package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Keeps epochs and commit markers in {@code txn} actions, which every Delta writer carries through
 * checkpoints and overwrites.
 */
public final class DeltaTransactions {
  private static final String EPOCH_PREFIX = "keelson/v1/epoch/";
  private static final String STREAM_PREFIX = "keelson/v1/stream/";
  private static final String BATCH_PREFIX = "keelson/v1/batch/";
  private static final String DIGEST_PREFIX = "keelson/v1/digest/";

  /** Far longer than a decided commit stays unconfirmed, after which nothing reads its marker. */
  private static final Duration BATCH_MARKER_RETENTION = Duration.ofDays(30);

  private DeltaTransactions() {}

  public static long getEpoch(DeltaSnapshot snapshot, FencingToken token) {
    return snapshot.getTransactionVersion(EPOCH_PREFIX + token.clusterId());
  }

  public static ObjectNode createEpochEntry(FencingToken token) {
    return createEntry(EPOCH_PREFIX + token.clusterId(), token.epoch());
  }

  public static CommitMarker getMarker(DeltaSnapshot snapshot, SinkCommit commit) {
    return new CommitMarker(
        snapshot.getTransactionVersion(getSequenceId(commit)),
        snapshot.getTransactionVersion(DIGEST_PREFIX + commit.ownerId()));
  }

  public static List<ObjectNode> createMarkerEntries(SinkCommit commit) {
    return List.of(
        createEntry(getSequenceId(commit), commit.sequenceNumber()),
        createEntry(DIGEST_PREFIX + commit.ownerId(), CommitMarker.ofCommit(commit).digest()));
  }

  public static List<String> getStreamOwnerIds(DeltaSnapshot snapshot) {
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
  public static void expireBatchMarkers(DeltaSnapshot snapshot) {
    long cutoffMillis = System.currentTimeMillis() - BATCH_MARKER_RETENTION.toMillis();
    Map<String, JsonNode> transactions = snapshot.getTransactions();
    for (Map.Entry<String, JsonNode> entry : Map.copyOf(transactions).entrySet()) {
      if (entry.getKey().startsWith(BATCH_PREFIX)
          && entry.getValue().path("lastUpdated").asLong(Long.MAX_VALUE) < cutoffMillis) {
        transactions.remove(entry.getKey());
        transactions.remove(DIGEST_PREFIX + entry.getKey().substring(BATCH_PREFIX.length()));
      }
    }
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
