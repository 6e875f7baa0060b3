package dev.keelson.connectors.delta.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.roaringbitmap.RoaringBitmap;

/** Names and lists the files in the {@code _delta_log} of a table. Thread-safe. */
public record DeltaLogFiles(ObjectStore store, String logUri) {
  private static final Pattern VERSIONED_NAME = Pattern.compile("(\\d{20})\\..*");
  private static final Pattern CHECKPOINT_NAME =
      Pattern.compile("\\d{20}\\.checkpoint(?:\\.\\d{10}\\.(\\d{10}))?\\.parquet");

  /** A classic checkpoint, or all parts of a multi-part one. */
  public record Checkpoint(long version, List<ObjectMetadata> parts) {}

  public static DeltaLogFiles ofTable(ObjectStore store, String tableUri) {
    return new DeltaLogFiles(store, tableUri + "/_delta_log");
  }

  public String getCommitUri(long version) {
    return getPrefix(version) + ".json";
  }

  public String getCheckpointUri(long version) {
    return getPrefix(version) + ".checkpoint.parquet";
  }

  public String getHintUri() {
    return logUri + "/_last_checkpoint";
  }

  public Optional<CommitFile> readCommit(long version) {
    return store
        .getMetadata(getCommitUri(version))
        .map(object -> CommitFile.readCommit(store, object));
  }

  /**
   * Returns the version in {@code _last_checkpoint}, or 0. It may be outdated, and other engines do
   * not write that file atomically.
   */
  long readHintedVersion() {
    Optional<byte[]> hint = store.readObject(getHintUri());
    try {
      return hint.map(
              content ->
                  DeltaJson.parseJson(new String(content, UTF_8), getHintUri())
                      .path("version")
                      .asLong())
          .orElse(0L);
    } catch (KeelsonException e) {
      return 0;
    }
  }

  /** Returns the files of {@code firstVersion} and later versions, in ascending order. */
  public List<ObjectMetadata> listFiles(long firstVersion) {
    return store.listObjectsAfter(logUri, getPrefix(firstVersion)).stream()
        .filter(file -> VERSIONED_NAME.matcher(getName(file)).matches())
        .toList();
  }

  /**
   * Returns the files up to {@code version} from its latest single-part checkpoint on, in ascending
   * order. A log can have millions of files, so the others are dropped as soon as that is known.
   */
  List<ObjectMetadata> listFilesOfVersion(long version) {
    TreeMap<String, ObjectMetadata> filesByUri = new TreeMap<>();
    AtomicLong firstVersion = new AtomicLong();
    visitFiles(
        file -> {
          long fileVersion = getVersion(file);
          if (fileVersion < firstVersion.get() || fileVersion > version) {
            return;
          }
          filesByUri.put(file.uri(), file);
          if (file.uri().endsWith(".checkpoint.parquet")) {
            firstVersion.set(fileVersion);
            filesByUri.headMap(getPrefix(fileVersion)).clear();
          }
        });
    return List.copyOf(filesByUri.values());
  }

  /**
   * Returns the first version from which all commit files up to {@code lastVersion} exist. That is
   * {@code lastVersion + 1} if its own is missing.
   */
  public long findFirstVersion(long lastVersion) {
    RoaringBitmap distances = new RoaringBitmap();
    visitFiles(
        file -> {
          long distance = lastVersion - getVersion(file);
          if (isCommit(file) && distance >= 0 && distance < Integer.MAX_VALUE) {
            distances.add((int) distance);
          }
        });
    return lastVersion + 1 - distances.nextAbsentValue(0);
  }

  /** Visits the files that belong to a version, in any order. */
  public void visitFiles(Consumer<ObjectMetadata> visitor) {
    store.visitObjects(
        logUri,
        file -> {
          if (VERSIONED_NAME.matcher(getName(file)).matches()) {
            visitor.accept(file);
          }
        });
  }

  public boolean isCommit(ObjectMetadata file) {
    String name = getName(file);
    return name.substring(name.indexOf('.')).equals(".json");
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

  /** Returns the first {@code maxCount} files of the log, in ascending order. */
  public List<ObjectMetadata> listOldestFiles(int maxCount) {
    TreeSet<ObjectMetadata> files = new TreeSet<>(Comparator.comparing(ObjectMetadata::uri));
    try {
      visitFiles(
          file -> {
            if (files.add(file) && files.size() > maxCount) {
              files.removeLast();
              if (!ObjectUris.isFileUri(logUri)) {
                throw new ListingCompleteException();
              }
            }
          });
    } catch (ListingCompleteException _) {
      // S3 lists keys in ascending order, so the remaining files are newer.
    }
    return List.copyOf(files);
  }

  private String getName(ObjectMetadata file) {
    return file.uri().substring(logUri.length() + 1);
  }

  private String getPrefix(long version) {
    return String.format(Locale.ROOT, "%s/%020d", logUri, version);
  }

  private static final class ListingCompleteException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
