package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names and lists the files in the {@code _delta_log} of a table. Thread-safe. */
public record DeltaLogFiles(ObjectStore store, String logUri) {
  private static final Pattern VERSIONED_NAME = Pattern.compile("(\\d{20})\\..*");
  private static final Pattern CHECKPOINT_NAME =
      Pattern.compile("\\d{20}\\.checkpoint(?:\\.\\d{10}\\.(\\d{10}))?\\.parquet");

  /** A classic checkpoint, or all parts of a multi-part one. */
  public record Checkpoint(long version, List<ObjectMetadata> parts) {}

  public String getCommitUri(long version) {
    return getPrefix(version) + ".json";
  }

  public String getCheckpointUri(long version) {
    return getPrefix(version) + ".checkpoint.parquet";
  }

  public String getHintUri() {
    return logUri + "/_last_checkpoint";
  }

  public Optional<byte[]> readCommit(long version) {
    return store.readObject(getCommitUri(version));
  }

  /** Returns the files of {@code firstVersion} and later versions, in ascending order. */
  public List<ObjectMetadata> listFiles(long firstVersion) {
    return store.listObjectsAfter(logUri, getPrefix(firstVersion)).stream()
        .filter(file -> VERSIONED_NAME.matcher(getName(file)).matches())
        .toList();
  }

  /** Returns the version of a result of {@link #listFiles}. */
  public long getVersion(ObjectMetadata file) {
    return Long.parseLong(getName(file), 0, getName(file).indexOf('.'), 10);
  }

  /** Returns the complete checkpoints among {@code files}, in ascending order. */
  public List<Checkpoint> findCheckpoints(List<ObjectMetadata> files) {
    List<Checkpoint> checkpoints = new ArrayList<>();
    Map<String, List<ObjectMetadata>> partsByCheckpoint = new HashMap<>();
    for (ObjectMetadata file : files) {
      Matcher name = CHECKPOINT_NAME.matcher(getName(file));
      if (name.matches()) {
        List<ObjectMetadata> parts =
            partsByCheckpoint.computeIfAbsent(
                getVersion(file) + " " + name.group(1), _ -> new ArrayList<>());
        parts.add(file);
        if (name.group(1) == null || parts.size() == Long.parseLong(name.group(1))) {
          checkpoints.add(new Checkpoint(getVersion(file), parts));
        }
      }
    }
    return checkpoints;
  }

  /**
   * Deletes the files before the latest checkpoint whose commit is not after {@code cutoffMillis}.
   * It deletes one file at a time, oldest first, which {@link DeltaLog} relies on.
   */
  public void deleteExpiredFiles(long cutoffMillis) {
    List<ObjectMetadata> files = listFiles(0);
    long firstRetainedVersion = 0;
    for (Checkpoint checkpoint : findCheckpoints(files)) {
      Optional<byte[]> commit = readCommit(checkpoint.version);
      if (commit.isPresent()) {
        if (readCommitMillis(commit.get(), checkpoint.version) > cutoffMillis) {
          break;
        }
        firstRetainedVersion = checkpoint.version;
      }
    }
    for (ObjectMetadata file : files) {
      if (getVersion(file) >= firstRetainedVersion || Thread.currentThread().isInterrupted()) {
        return;
      }
      store.deleteObject(file.uri());
    }
  }

  /** A commit without a time never expires. */
  private long readCommitMillis(byte[] commit, long version) {
    return DeltaJson.parseLines(commit, getCommitUri(version))
        .map(entry -> entry.path("commitInfo").path("timestamp"))
        .filter(JsonNode::isNumber)
        .mapToLong(JsonNode::asLong)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private String getName(ObjectMetadata file) {
    return file.uri().substring(logUri.length() + 1);
  }

  private String getPrefix(long version) {
    return String.format(Locale.ROOT, "%s/%020d", logUri, version);
  }
}
