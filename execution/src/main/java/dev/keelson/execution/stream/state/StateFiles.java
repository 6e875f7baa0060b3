package dev.keelson.execution.stream.state;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/**
 * Creates state files on the local disk, and copies them to and from durable storage. A file has
 * the same unique name in both. The local directory outlives an execution and is only a cache.
 * Thread-safe.
 *
 * @param directoryUri where this execution uploads its files
 */
public record StateFiles(
    Path localDirectory, ObjectStore objectStore, String directoryUri, InlineLimits inlineLimits) {
  private interface ContentWriter {
    void writeContent(FileChannel channel) throws IOException;
  }

  /** Returns the name of the local copy of the file at {@code uri}. */
  public static String getFileName(String uri) {
    return uri.substring(uri.lastIndexOf('/') + 1);
  }

  SortedRun writeRun(RunLayout layout, EntryCursor entries, IntConsumer pacer) {
    return createRun(
        layout.keyGroups(), channel -> new RunWriter(channel, layout, pacer).writeEntries(entries));
  }

  /** Makes a new run, which is not yet uploaded, of a file that a checkpoint includes. */
  SortedRun copyInlineRun(StateFile file, KeyGroupRange keyGroups) {
    return createRun(
        keyGroups, channel -> file.getContent().writeTo(Channels.newOutputStream(channel)));
  }

  /** Describes {@code run} with its content, under a URI at which no object will ever exist. */
  StateFile describeInline(SortedRun run) {
    return run.describeFile().toBuilder()
        .setUri(directoryUri + "/" + UUID.randomUUID() + ".inline")
        .setContent(run.readContent())
        .build();
  }

  private SortedRun createRun(KeyGroupRange keyGroups, ContentWriter writer) {
    String name = UUID.randomUUID() + ".state";
    Path path = localDirectory.resolve(name);
    try {
      try (FileChannel channel = createLocalFile(path)) {
        writer.writeContent(channel);
      }
      return new SortedRun(
          directoryUri + "/" + name, path, FileChannel.open(path, READ), keyGroups, null);
    } catch (IOException e) {
      throw createDiskError(path, e);
    }
  }

  void uploadRun(SortedRun run, IntConsumer pacer) {
    try (ObjectUpload upload = objectStore.createUpload(run.describeFile().getUri())) {
      run.readRange(
          0,
          run.getByteCount(),
          (data, length) -> {
            pacer.accept(length);
            upload.write(data, 0, length);
          });
      run.verifyChecksums();
      upload.complete();
    }
  }

  /** Opens the local copy of {@code file}, or starts to download one on {@code executor}. */
  SortedRun restoreRun(StateFile file, KeyGroupRange keyGroups, Executor executor) {
    Path path = localDirectory.resolve(getFileName(file.getUri()));
    try {
      Optional<SortedRun> copy = openLocalCopy(file, path, keyGroups);
      return copy.isPresent() ? copy.get() : startDownload(file, path, keyGroups, executor);
    } catch (IOException e) {
      throw createDiskError(path, e);
    }
  }

  /** Returns nothing if the copy is missing, unreadable or has a damaged header. */
  private static Optional<SortedRun> openLocalCopy(
      StateFile file, Path path, KeyGroupRange keyGroups) {
    try {
      FileChannel channel = FileChannel.open(path, READ);
      if (channel.size() == file.getByteCount()) {
        return Optional.of(new SortedRun(file.getUri(), path, channel, keyGroups, null));
      }
      channel.close();
    } catch (IOException | KeelsonException _) {
      // Storage has the file.
    }
    return Optional.empty();
  }

  private SortedRun startDownload(
      StateFile file, Path path, KeyGroupRange keyGroups, Executor executor) throws IOException {
    ObjectMetadata object =
        objectStore
            .getMetadata(file.getUri())
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.PATH_NOT_FOUND,
                        "State file %s of the checkpoint does not exist".formatted(file.getUri())));
    if (object.length() != file.getByteCount()) {
      throw RunLayout.createCorruptionError(file.getUri(), "length");
    }
    // Tasks of one worker may download the same file at once, after a change of parallelism.
    Path temporaryPath = localDirectory.resolve(UUID.randomUUID() + ".download");
    FileChannel channel = createLocalFile(temporaryPath);
    StateDownload download = new StateDownload(objectStore, object, channel, temporaryPath, path);
    boolean isSmall = object.length() <= StateDownload.BLOCK_BYTES;
    if (isSmall) {
      download.downloadFile();
    }
    SortedRun run = new SortedRun(file.getUri(), path, channel, keyGroups, download);
    if (!isSmall) {
      executor.execute(download::downloadFile);
    }
    return run;
  }

  private FileChannel createLocalFile(Path path) throws IOException {
    Files.createDirectories(localDirectory);
    return FileChannel.open(path, CREATE, TRUNCATE_EXISTING, READ, WRITE);
  }

  /**
   * Makes the next execution download every file again. Where one copy is damaged, others may be,
   * and finding them one restart at a time would exhaust the job's restarts.
   */
  static void deleteLocalCopies(Path directory) {
    try (DirectoryStream<Path> copies = Files.newDirectoryStream(directory, "*.state")) {
      copies.forEach(StateFiles::deleteLocalFile);
    } catch (IOException e) {
      throw createDiskError(directory, e);
    }
  }

  static void deleteLocalFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw createDiskError(path, e);
    }
  }

  static KeelsonException createDiskError(Path path, IOException cause) {
    return new KeelsonException(
        ErrorCode.LOCAL_DISK_FAILURE,
        "Cannot access the local state file %s: %s".formatted(path, cause),
        cause);
  }
}
