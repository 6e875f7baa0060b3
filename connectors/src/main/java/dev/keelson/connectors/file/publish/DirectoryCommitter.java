package dev.keelson.connectors.file.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.OutputDirectory;
import dev.keelson.connectors.file.write.DataFileWriter;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Links the decided files into a new directory and renames it to the output path.
 *
 * <p>A job has at most one commit directory, which appears by a rename with the complete output and
 * a marker in it. A commit directory without the output therefore proves that the output was
 * published, whatever a consumer has done with it since.
 */
public final class DirectoryCommitter implements SinkCommitter {
  /** Holds the id of the job that wrote the directory. */
  private static final String MARKER_NAME = "_SUCCESS";

  private static final String OUTPUT_NAME = "output";
  private static final int LINKS_PER_SYNC = 10_000;

  private final OutputDirectory target;
  private final ObjectStore store;
  private final DirectoryFence fence;
  private final PublicationRecords records;

  public DirectoryCommitter(
      OutputDirectory target, DirectoryFence fence, PublicationRecords records) {
    this.records = records;
    this.fence = fence;
    this.target = target;
    this.store = target.store();
  }

  @Override
  public void fenceTable() {
    try {
      fence.fenceEarlierTokens();
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE, "Cannot fence %s: %s".formatted(target.uri(), e), e);
    }
  }

  @Override
  public void verifyCommit(SinkCommit commit) {
    verifySubmission(commit);
    String probeUri = target.getStagingUri(commit.ownerId()) + "/probe-" + UUID.randomUUID();
    store.writeObject(probeUri + "/file", new byte[0]);
    Path probe = ObjectUris.toPath(probeUri);
    try {
      Files.createLink(probe.resolve("hard-link"), probe.resolve("file"));
      Files.createSymbolicLink(probe.resolve("symbolic-link"), probe.resolve("file"));
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED,
          "Cannot create links beside %s: %s; use 'connector' = 'delta' on a file system without links"
              .formatted(target.uri(), e),
          e);
    } finally {
      store.deleteDirectory(probeUri, Set.of());
    }
  }

  @Override
  public void verifySubmission(SinkCommit commit) {
    if (commit.isStream()) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "A stream job cannot add files to %s atomically; use 'connector' = 'delta'"
              .formatted(target.uri()));
    }
    Preconditions.checkState(
        target.singleFileName().isEmpty() || Iterables.size(commit.pendingWrites()) <= 1,
        "Several tasks have written the only file of %s",
        target.uri());
    if (!isPublished(commit.ownerId())) {
      checkOutputIsAbsent();
      StagedFiles.verifyWriteAccess(store, ObjectUris.getParentUri(target.uri()));
      StagedFiles.verifyFiles(store, StagedFiles.parseFiles(commit.pendingWrites()));
    }
  }

  @Override
  public void publishCommit(SinkCommit commit) {
    if (isPublished(commit.ownerId())) {
      return;
    }
    Path output = ObjectUris.toPath(target.uri());
    Path commitDirectory = ObjectUris.toPath(getCommitUri(commit.ownerId()));
    try {
      fence.fenceEarlierTokens();
      if (isPublished(commit.ownerId())) {
        return;
      }
      commit.writeTracker().reportAbsent();
      checkOutputIsAbsent();
      if (!hasMarker(getCommitUri(commit.ownerId()), commit.ownerId())) {
        StagedFiles.verifyFiles(store, StagedFiles.parseFiles(commit.pendingWrites()));
        LocalFiles.createDirectories(requireNonNull(commitDirectory.getParent()));
        Path assembled = assembleDirectory(commit);
        fence.checkToken();
        Files.move(assembled, commitDirectory, StandardCopyOption.ATOMIC_MOVE);
        LocalFiles.syncDirectory(commitDirectory.getParent());
      }
      // The source of the rename is a path through the fence, which a successor can invalidate.
      Path link =
          Files.createSymbolicLink(
              fence.getOwnDirectory().resolve("link-" + UUID.randomUUID()), commitDirectory);
      fence.checkToken();
      commit.writeTracker().beginWrite();
      try {
        Files.move(link.resolve(OUTPUT_NAME), output, StandardCopyOption.ATOMIC_MOVE);
      } catch (IOException e) {
        if (Files.exists(commitDirectory.resolve(OUTPUT_NAME))) {
          commit.writeTracker().reportFailedWrite();
        }
        throw e;
      }
      LocalFiles.syncDirectory(requireNonNull(output.getParent()));
      LocalFiles.syncDirectory(commitDirectory);
      Files.deleteIfExists(link);
    } catch (IOException e) {
      // The next call finds out whether this commit, or another one, is in place.
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE, "Cannot publish %s: %s".formatted(target.uri(), e), e);
    }
  }

  @Override
  public void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites) {
    boolean isPublished = isPublished(jobId);
    if (isPublished) {
      records.addJob(jobId, LocalDate.now(ZoneOffset.UTC));
    }
    if (hasMarker(target.uri(), jobId)) {
      // The output directory itself now makes every rename fail.
      store.deleteDirectory(target.getEpochsUri(), Set.of());
    }
    if (!decidedWrites.iterator().hasNext() || isPublished) {
      store.deleteDirectory(target.getStagingUri(jobId), Set.of());
    }
  }

  /** A publisher creates the fence before it sends its rename. */
  @Override
  public void abortPendingWrites(boolean isCommitInDoubt) {
    if (isCommitInDoubt && Files.exists(ObjectUris.toPath(target.getEpochsUri()))) {
      fenceTable();
    }
  }

  @Override
  public boolean probeCommit(SinkCommit commit) {
    abortPendingWrites(true);
    return isPublished(commit.ownerId());
  }

  @Override
  public void close() {}

  private String getCommitUri(String jobId) {
    return target.getStagingUri(jobId) + "/commit";
  }

  private boolean isPublished(String jobId) {
    return hasMarker(target.uri(), jobId)
        || (hasMarker(getCommitUri(jobId), jobId)
            && !hasMarker(getCommitUri(jobId) + "/" + OUTPUT_NAME, jobId))
        || records.containsJob(jobId);
  }

  private boolean hasMarker(String directoryUri, String jobId) {
    return Arrays.equals(
        store.readObject(directoryUri + "/" + MARKER_NAME).orElse(null), jobId.getBytes(UTF_8));
  }

  /** A rename can replace an empty directory, but not a symbolic link to one or a mount point. */
  private void checkOutputIsReplaceable(Path output) {
    try {
      if (Files.isSymbolicLink(output)) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "%s is a symbolic link, which a directory cannot replace; delete the link, or set 'path' to %s"
                .formatted(target.uri(), ObjectUris.resolveCanonicalUri(target.uri())));
      }
      if (Files.exists(output)
          && (ObjectUris.isMountPoint(output)
              || !Files.getFileStore(output)
                  .equals(Files.getFileStore(requireNonNull(output.getParent()))))) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "%s is a mount point, which a directory cannot replace; set 'path' to a directory below it"
                .formatted(target.uri()));
      }
    } catch (IOException e) {
      throw LocalFiles.translateFailure("inspect", target.uri(), e);
    }
  }

  private void checkOutputIsAbsent() {
    File output = ObjectUris.toPath(target.uri()).toFile();
    String[] entries = output.list();
    if (entries == null ? output.exists() : entries.length > 0) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s already exists, and a plain directory cannot be changed atomically; delete it, or use 'connector' = 'delta'"
              .formatted(target.uri()));
    }
    checkOutputIsReplaceable(output.toPath());
  }

  /** Returns a new directory with the content of the commit directory. */
  private Path assembleDirectory(SinkCommit commit) throws IOException {
    Path assembled = fence.getOwnDirectory().resolve("commit-" + UUID.randomUUID());
    store.writeObject(
        ObjectUris.toUri(assembled.resolve(MARKER_NAME)), commit.ownerId().getBytes(UTF_8));
    String directoryUri = ObjectUris.toUri(assembled.resolve(OUTPUT_NAME));
    int prefixLength = target.getAttemptsUri(commit.ownerId()).length();
    store.writeObject(directoryUri + "/" + MARKER_NAME, commit.ownerId().getBytes(UTF_8));
    for (List<StagedFile> files :
        Iterables.partition(StagedFiles.parseFiles(commit.pendingWrites()), LINKS_PER_SYNC)) {
      Set<Path> directories = new HashSet<>();
      for (StagedFile file : files) {
        String relativePath =
            target.singleFileName().orElse(file.getUri().substring(prefixLength + 1));
        Path link = ObjectUris.toPath(directoryUri + "/" + relativePath);
        Path directory = requireNonNull(link.getParent());
        LocalFiles.createDirectories(directory);
        Files.createLink(link, ObjectUris.toPath(file.getUri()));
        directories.add(directory);
      }
      for (Path directory : directories) {
        LocalFiles.syncDirectory(directory);
      }
    }
    if (Iterables.isEmpty(commit.pendingWrites())) {
      // A file without rows tells readers the columns.
      String emptyFileUri =
          directoryUri
              + "/"
              + target.singleFileName().orElse("part-empty" + target.format().getFileSuffix());
      new DataFileWriter(
              store.createUpload(emptyFileUri),
              target.format(),
              target.layout().columns(),
              emptyFileUri,
              List.of())
          .replaceFile();
    }
    return assembled;
  }
}
