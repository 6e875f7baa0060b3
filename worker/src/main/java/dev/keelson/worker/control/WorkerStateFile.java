package dev.keelson.worker.control;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.LocalFiles;
import dev.keelson.worker.runtime.LocalDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;

/**
 * The identity, incarnation and highest epoch that a worker keeps across restarts. It locks the
 * worker's directory while it is open. Not thread-safe.
 */
public final class WorkerStateFile implements AutoCloseable {
  private static final String FORMAT_VERSION = "1";
  private static final String INCARNATION = "incarnation";
  private static final String HIGHEST_EPOCH = "highest-epoch";
  private static final String EPOCH_MARKER_PREFIX = "epoch-";
  private static final String STOPPED_INCARNATION = "stopped-incarnation";
  // The file is padded to a multiple of this size, so that an overwrite does not change its length.
  private static final int SECTOR_BYTES = 512;

  private final Path directory;
  private final Path file;
  private final FileChannel lockFile;
  private final Properties properties = new Properties();
  private final boolean followsOrderlyStop;
  private long highestEpoch;

  /** Opens or creates the state in {@code directory}, and starts a new incarnation. */
  public WorkerStateFile(Path directory, String clusterId, String workerId) throws IOException {
    this.directory = directory;
    this.file = directory.resolve("worker.properties");
    LocalFiles.createDirectories(directory);
    lockFile = FileChannel.open(directory.resolve("worker.lock"), CREATE, WRITE);
    try {
      lockDirectory();
      if (Files.exists(file)) {
        try (InputStream input = Files.newInputStream(file)) {
          properties.load(input);
        }
      }
      requireProperty("format-version", FORMAT_VERSION);
      requireProperty("cluster-id", clusterId);
      requireProperty("worker-id", workerId);
      highestEpoch = getLongProperty(HIGHEST_EPOCH);
      List<Long> markedEpochs = listMarkedEpochs();
      highestEpoch = markedEpochs.stream().reduce(highestEpoch, Math::max);
      properties.setProperty(HIGHEST_EPOCH, Long.toString(highestEpoch));
      followsOrderlyStop =
          getIncarnation() > 0 && getLongProperty(STOPPED_INCARNATION) == getIncarnation();
      // The clock keeps incarnations increasing when the worker returns with an empty disk.
      long incarnation = Math.max(getIncarnation() + 1, System.currentTimeMillis());
      properties.setProperty(INCARNATION, Long.toString(incarnation));
      storeProperties();
      for (long epoch : markedEpochs) {
        Files.delete(getMarkerFile(epoch));
      }
    } catch (IOException | RuntimeException e) {
      lockFile.close();
      throw e;
    }
  }

  public long getIncarnation() {
    return getLongProperty(INCARNATION);
  }

  /** Returns whether the previous incarnation called {@link #recordOrderlyStop}. */
  public boolean followsOrderlyStop() {
    return followsOrderlyStop;
  }

  void recordOrderlyStop() throws IOException {
    properties.setProperty(STOPPED_INCARNATION, Long.toString(getIncarnation()));
    storeProperties();
  }

  public long getHighestEpoch() {
    return highestEpoch;
  }

  /**
   * Returns whether {@code epoch} is at least the highest epoch, after persisting it.
   *
   * <p>Invariant: the highest epoch never decreases, including across restarts; otherwise a
   * restarted worker would obey a deposed leader.
   */
  public boolean acceptEpoch(long epoch) {
    if (epoch > highestEpoch) {
      properties.setProperty(HIGHEST_EPOCH, Long.toString(epoch));
      try {
        storeEpoch(epoch);
      } catch (IOException e) {
        throw LocalDisk.createFailure("write", file, e);
      }
      highestEpoch = epoch;
    }
    return epoch == highestEpoch;
  }

  /** The name of an empty file needs no data block, which even an overwrite may need. */
  private void storeEpoch(long epoch) throws IOException {
    try {
      storeProperties();
    } catch (IOException _) {
      Files.write(getMarkerFile(epoch), new byte[0], CREATE, WRITE, SYNC);
      LocalFiles.syncDirectory(directory);
    }
  }

  private Path getMarkerFile(long epoch) {
    return directory.resolve(EPOCH_MARKER_PREFIX + epoch);
  }

  private List<Long> listMarkedEpochs() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(path -> String.valueOf(path.getFileName()))
          .filter(name -> name.matches(EPOCH_MARKER_PREFIX + "[1-9][0-9]{0,17}"))
          .map(name -> Long.valueOf(name.substring(EPOCH_MARKER_PREFIX.length())))
          .toList();
    }
  }

  private void lockDirectory() throws IOException {
    String message = "Directory %s is in use by another worker".formatted(directory);
    try {
      if (lockFile.tryLock() == null) {
        throw new KeelsonException(ErrorCode.INVALID_OPTION, message);
      }
    } catch (OverlappingFileLockException e) {
      throw new KeelsonException(ErrorCode.INVALID_OPTION, message, e);
    }
  }

  private void requireProperty(String key, String expectedValue) {
    Object storedValue = properties.putIfAbsent(key, expectedValue);
    if (storedValue != null && !storedValue.equals(expectedValue)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "%s has %s '%s'; expected '%s'. Check the worker's id and credentials, or delete %s, which holds only data that jobs can recompute"
              .formatted(file, key, storedValue, expectedValue, directory));
    }
  }

  private long getLongProperty(String key) {
    String value = properties.getProperty(key, "0");
    try {
      return Long.parseLong(value);
    } catch (NumberFormatException e) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA,
          "%s has %s '%s'; expected an integer".formatted(file, key, value),
          e);
    }
  }

  /**
   * Replaces the file. If the disk has no space for a second file, it overwrites the existing one,
   * because only a registered worker learns which outputs it can delete.
   */
  private void storeProperties() throws IOException {
    byte[] content = encodeProperties();
    Path temporaryFile = directory.resolve("worker.properties.tmp");
    try {
      Files.write(temporaryFile, content, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      if (!Files.exists(file)) {
        throw e;
      }
      Files.write(file, padContent(content, (int) Files.size(file)), WRITE, SYNC);
    }
    LocalFiles.syncDirectory(directory);
  }

  private byte[] encodeProperties() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    properties.store(output, null);
    return padContent(
        output.toByteArray(), Math.ceilDiv(output.size(), SECTOR_BYTES) * SECTOR_BYTES);
  }

  private static byte[] padContent(byte[] content, int minLength) {
    byte[] padded = Arrays.copyOf(content, Math.max(content.length, minLength));
    Arrays.fill(padded, content.length, padded.length, (byte) ' ');
    return padded;
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }
}
