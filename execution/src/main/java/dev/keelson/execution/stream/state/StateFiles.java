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
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/**
 * Creates state files on the local disk, and copies them to and from durable storage. A file has
 * the same unique name in both. The local directory outlives an execution and is only a cache.
 * Thread-safe.
 *
 * @param directoryUri where this execution uploads its files
 */
public record StateFiles(
    Path localDirectory, ObjectStore objectStore, String directoryUri, InlineLimits inlineLimits) {
  private static final String FILE_SUFFIX = ".state";

  /** Downloading a file of this size takes about as long as reading its header. */
  private static final int MAX_EAGER_DOWNLOAD_BYTES = 256 << 10;

  private interface ContentWriter {
    void writeContent(FileChannel channel) throws IOException;
  }

  /** Returns the name of the local copy of the file at {@code uri}. */
  public static String getFileName(String uri) {
    return uri.substring(uri.lastIndexOf('/') + 1);
  }

  /** Returns the name of the file of which {@code localName} is a whole or partial copy. */
  public static String getOriginalName(String localName) {
    int suffixIndex = localName.indexOf(FILE_SUFFIX);
    return suffixIndex < 0 ? localName : localName.substring(0, suffixIndex) + FILE_SUFFIX;
  }

  SortedRun writeRun(RunLayout layout, RunWriter.Content content, IntConsumer pacer) {
    return createRun(
        layout.keyGroups(), channel -> content.writeTo(new RunWriter(channel, layout, pacer)));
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
        .clearCrc32C()
        .build();
  }

  private SortedRun createRun(KeyGroupRange keyGroups, ContentWriter writer) {
    String name = UUID.randomUUID() + FILE_SUFFIX;
    Path path = localDirectory.resolve(name);
    try {
      try (FileChannel channel = createLocalFile(path)) {
        writer.writeContent(channel);
      }
      return openRun(directoryUri + "/" + name, path, Files.size(path), keyGroups);
    } catch (IOException e) {
      throw createDiskError(path, e);
    }
  }

  void uploadRun(SortedRun run, IntConsumer pacer) {
    CRC32C checksum = new CRC32C();
    try (ObjectUpload upload = objectStore.createUpload(run.describeFile().getUri())) {
      run.getFile()
          .readRange(
              0,
              run.getByteCount(),
              (data, length) -> {
                pacer.accept(length);
                checksum.update(data, 0, length);
                upload.write(data, 0, length);
              });
      run.verifyChecksums();
      upload.completeUniqueName();
      run.setStoredChecksum((int) checksum.getValue());
    }
  }

  private static SortedRun openRun(String uri, Path path, long byteCount, KeyGroupRange keyGroups)
      throws IOException {
    return new SortedRun(
        new RunFile(uri, path, FileChannel.open(path, READ), byteCount, null), keyGroups);
  }

  /** Opens a local copy of {@code file}, or else the object in storage. */
  SortedRun restoreRun(StateFile file, KeyGroupRange keyGroups, Executor executor) {
    Path path = localDirectory.resolve(getFileName(file.getUri()));
    try {
      Optional<SortedRun> copy =
          openLocalCopy(file, path, keyGroups)
              .or(() -> openLocalCopy(file, getPartialCopyPath(path, keyGroups), keyGroups));
      SortedRun run =
          copy.isPresent() ? copy.get() : openRemoteRun(file, path, keyGroups, executor);
      if (file.hasCrc32C()) {
        run.setStoredChecksum(file.getCrc32C());
      }
      return run;
    } catch (IOException e) {
      throw createDiskError(path, e);
    }
  }

  /** Returns the path of a copy that has only the buckets of {@code keyGroups}. */
  static Path getPartialCopyPath(Path path, KeyGroupRange keyGroups) {
    return path.resolveSibling(
        path.getFileName() + "." + keyGroups.start() + "-" + keyGroups.end() + FILE_SUFFIX);
  }

  /** Returns nothing if the copy is missing, unreadable or has a damaged header. */
  private static Optional<SortedRun> openLocalCopy(
      StateFile file, Path path, KeyGroupRange keyGroups) {
    try {
      if (Files.size(path) == file.getByteCount()) {
        return Optional.of(openRun(file.getUri(), path, file.getByteCount(), keyGroups));
      }
    } catch (IOException | KeelsonException _) {
      // Storage has the file.
    }
    return Optional.empty();
  }

  private SortedRun openRemoteRun(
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
    StateDownload download =
        new StateDownload(objectStore, object, channel, temporaryPath, executor);
    RunFile content = new RunFile(file.getUri(), path, channel, object.length(), download);
    try {
      if (object.length() <= MAX_EAGER_DOWNLOAD_BYTES) {
        download.downloadFile(path);
      } else {
        // The sparse copy gets its full length, so that it can be mapped.
        channel.write(ByteBuffer.allocate(1), object.length() - 1);
      }
    } catch (IOException | RuntimeException e) {
      content.close();
      throw e;
    }
    return new SortedRun(content, keyGroups);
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
    try (DirectoryStream<Path> copies = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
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
