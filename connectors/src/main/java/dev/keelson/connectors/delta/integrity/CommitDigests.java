package dev.keelson.connectors.delta.integrity;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.storage.ObjectStore;
import java.util.List;

/**
 * Detects that a writer without put-if-absent has overwritten a version that a batch job committed.
 * The overwrite leaves no trace in the log, so a separate file has the digests of the latest batch
 * commits. Unlike an entity tag, a digest stays valid in a copy of the table.
 */
public final class CommitDigests {
  private static final int MAX_COMMIT_COUNT = 8;

  private final DeltaLog log;
  private final ObjectStore store;
  private final String uri;

  /** Each method uses the snapshot that {@code log} has at that time. */
  public CommitDigests(DeltaLog log) {
    this.log = log;
    store = log.getFiles().store();
    uri = log.getFiles().logUri() + "/_keelson_commits";
  }

  /** Records {@code commit}, with which job {@code jobId} has created {@code version}. */
  public void recordCommit(String jobId, long version, CommitFile commit) {
    ObjectNode entry =
        DeltaJson.createObject()
            .put("tableId", getTableId())
            .put("jobId", jobId)
            .put("version", version)
            .put("length", commit.getLength())
            .put("digest", commit.computeDigest());
    List<JsonNode> earlierEntries =
        readEntries().stream()
            .filter(earlier -> isOfCurrentTable(earlier) && getVersion(earlier) != version)
            .filter(earlier -> getVersion(earlier) <= log.getSnapshot().getVersion())
            .limit(MAX_COMMIT_COUNT - 1)
            .toList();
    ObjectNode content = DeltaJson.createObject();
    content.putArray("commits").add(entry).addAll(earlierEntries);
    store.writeObject(uri, content.toString().getBytes(UTF_8));
    // A paused publisher must leave no file in a table that has been deleted.
    if (store.getMetadata(log.getFiles().getCommitUri(version)).isEmpty()) {
      store.deleteObject(uri);
    }
  }

  /** Throws {@code SINK_CONFLICT} if a recorded version has other content than its job wrote. */
  public void checkCommits() {
    // An overwrite of version 0 also replaces the table's id.
    ParallelRequests.runInParallel(
        readEntries().stream()
            .filter(entry -> isOfCurrentTable(entry) || getVersion(entry) == 0)
            .toList(),
        this::checkCommit);
  }

  private void checkCommit(JsonNode entry) {
    String commitUri = log.getFiles().getCommitUri(getVersion(entry));
    if (CommitFile.isReplaced(
            store, commitUri, entry.path("length").asLong(), entry.path("digest").asText())
        && hasForeignCommit(getVersion(entry))) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "Another writer has overwritten version %d of Delta table %s, which job %s had committed, so the table has lost one of the two commits. To continue, delete %s and repeat the lost write. Spark's default S3 log store does this; require If-None-Match in the bucket's policy"
              .formatted(
                  getVersion(entry),
                  log.getSnapshot().getTableUri(),
                  entry.path("jobId").asText(),
                  uri));
    }
  }

  /** A paused Keelson publisher may create a version again after its cleanup, without any loss. */
  private boolean hasForeignCommit(long version) {
    return log.getFiles()
        .readCommit(version)
        .filter(commit -> !commit.isWrittenByKeelson())
        .isPresent();
  }

  /** Returns the entries, newest first. */
  private List<JsonNode> readEntries() {
    return store
        .readObject(uri)
        .map(
            content ->
                DeltaJson.parseJson(new String(content, UTF_8), uri)
                    .path("commits")
                    .valueStream()
                    .toList())
        .orElse(List.of());
  }

  private boolean isOfCurrentTable(JsonNode entry) {
    return entry.path("tableId").asText().equals(getTableId());
  }

  private String getTableId() {
    return log.getSnapshot().getMetadata().path("id").asText();
  }

  private static long getVersion(JsonNode entry) {
    return entry.path("version").asLong();
  }
}
