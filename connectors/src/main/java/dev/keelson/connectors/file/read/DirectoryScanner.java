package dev.keelson.connectors.file.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.connectors.Messages;
import dev.keelson.connectors.file.metadata.DirectoryListing;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.formats.text.TextInput;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists a monitored directory and reads its new lines on a thread of its own, so that slow or
 * unreachable storage never blocks the source task.
 */
public final class DirectoryScanner implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryScanner.class);
  private static final int QUEUE_CAPACITY = 4;
  private static final int FINGERPRINT_BYTES = 1024;

  /** How long an incomplete last line may stay unchanged before it counts as malformed. */
  private static final Duration INCOMPLETE_LINE_TIMEOUT = Duration.ofMinutes(1);

  /** A file is forgotten once this many scans in a row have found other files, but not it. */
  private static final int DELETION_SCAN_COUNT = 10;

  /** A scan that is this late makes the backlog unknown. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** Follows the chunks of every complete scan. */
  static final Chunk END_OF_SCAN = new Chunk("", new byte[0], 0, FilePosition.getDefaultInstance());

  private final MonitoredPath directory;
  private final Predicate<String> isAssigned;
  private final BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final Thread thread;
  private volatile @Nullable RuntimeException failure;
  private volatile long scanEndNanos = System.nanoTime();

  // Only the scanner's thread accesses these. The positions are those after the queued chunks.
  private final Map<String, FilePosition> positions = new HashMap<>();
  private final Map<String, Integer> missingScanCounts = new HashMap<>();
  private final Map<ObjectMetadata, Long> incompleteSinceNanos = new HashMap<>();

  /** Whole lines of a file, in {@code bytes[0..length)}, and the file's position after them. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  record Chunk(String name, byte[] bytes, int length, FilePosition position) {
    static Chunk createDeletion(String name) {
      return new Chunk(name, new byte[0], 0, FilePosition.getDefaultInstance());
    }

    boolean isDeletion() {
      return !name.isEmpty() && position.equals(FilePosition.getDefaultInstance());
    }
  }

  public DirectoryScanner(
      MonitoredPath directory,
      Predicate<String> isAssigned,
      Map<String, ByteString> startPositions) {
    this.directory = directory;
    this.isAssigned = isAssigned;
    startPositions.forEach(
        (name, position) ->
            positions.put(name, Messages.parseMessage(FilePosition.parser(), position)));
    thread = Thread.ofPlatform().daemon().name("directory-scanner").start(this::scanRepeatedly);
  }

  Optional<Chunk> pollChunk(Duration timeout) throws InterruptedException {
    if (failure != null && chunks.isEmpty()) {
      throw failure;
    }
    return Optional.ofNullable(chunks.poll(timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  boolean isStalled() {
    return System.nanoTime() - scanEndNanos > directory.interval().plus(STALL_TIMEOUT).toNanos();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void scanRepeatedly() {
    try {
      while (true) {
        try {
          scanDirectory();
          scanEndNanos = System.nanoTime();
          chunks.put(END_OF_SCAN);
        } catch (KeelsonException e) {
          if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
            throw e;
          }
          LOGGER.warn("{}; retrying in {}", e.getMessage(), directory.interval());
        }
        Thread.sleep(directory.interval());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      failure = e;
    } catch (OutOfMemoryError e) {
      failure = new KeelsonException(ErrorCode.OUT_OF_MEMORY, "Cannot read " + directory.uri(), e);
    }
  }

  private void scanDirectory() throws InterruptedException {
    Map<String, ObjectMetadata> files = new TreeMap<>();
    for (ObjectMetadata file : directory.store().listObjects(directory.uri())) {
      String name = DirectoryListing.getRelativePath(directory.uri(), file);
      if (DirectoryListing.isDataFile(directory.uri(), file)
          && isAssigned.test(name)
          && !name.endsWith(".tmp")) {
        files.put(name, file);
      }
    }
    positions.forEach(
        (name, position) -> {
          if (position.getCompletedVersion().isEmpty() && !files.containsKey(name)) {
            throw createChangedError(name, "deleted", position);
          }
        });
    forgetDeletedFiles(files.keySet());
    incompleteSinceNanos
        .keySet()
        .removeIf(
            file ->
                !file.equals(files.get(DirectoryListing.getRelativePath(directory.uri(), file))));
    for (Map.Entry<String, ObjectMetadata> file : files.entrySet()) {
      FilePosition position =
          positions.getOrDefault(file.getKey(), FilePosition.getDefaultInstance());
      if (!position.getCompletedVersion().equals(getVersion(file.getValue()))
          && (file.getValue().length() > 0 || position.getOffset() > 0)) {
        readNewLines(file.getKey(), file.getValue(), position);
      }
    }
  }

  /**
   * An empty listing proves nothing: an unmounted directory would be read again after its return.
   */
  private void forgetDeletedFiles(Set<String> listedNames) throws InterruptedException {
    missingScanCounts.keySet().removeAll(listedNames);
    for (String name : List.copyOf(positions.keySet())) {
      if (!listedNames.isEmpty()
          && !listedNames.contains(name)
          && missingScanCounts.merge(name, 1, Integer::sum) == DELETION_SCAN_COUNT) {
        missingScanCounts.remove(name);
        positions.remove(name);
        chunks.put(Chunk.createDeletion(name));
      }
    }
  }

  private void readNewLines(String name, ObjectMetadata file, FilePosition position)
      throws InterruptedException {
    try {
      byte[] head = new byte[(int) Math.min(file.length(), FINGERPRINT_BYTES)];
      directory.store().readRange(file, 0, ByteBuffer.wrap(head));
      if (head.length < position.getHeadLength()
          || BatchCodec.computeChecksum(head, 0, position.getHeadLength())
              != position.getHeadChecksum()
          || (directory.files().isSplittable(file) && file.length() < position.getOffset())) {
        failure = createChangedError(name, "replaced or truncated", position);
        throw failure;
      }
      FilePosition.Builder next =
          FilePosition.newBuilder()
              .setHeadLength(head.length)
              .setHeadChecksum(BatchCodec.computeChecksum(head, 0, head.length));
      try (TextInput input =
          directory.files().openFile(file, position.getOffset(), Long.MAX_VALUE)) {
        queueLines(name, file, input, next);
      }
    } catch (KeelsonException e) {
      // A file that grows during a read is read again at the next scan.
      if (e.getErrorCode() != ErrorCode.INPUT_CHANGED || failure != null) {
        throw e;
      }
    }
  }

  private void queueLines(
      String name, ObjectMetadata file, TextInput input, FilePosition.Builder position)
      throws InterruptedException {
    try {
      input.skipByteOrderMark();
      while (input.findLineEnd() < input.getLimit()) {
        int end = input.getLimit();
        while (input.getBuffer()[end - 1] != '\n') {
          end--;
        }

        queueChunk(
            name,
            input,
            end,
            end == input.getLimit() && input.isExhausted()
                ? position.setCompletedVersion(getVersion(file))
                : position);
      }
    } catch (KeelsonException e) {
      // A compressed file that is still being written is corrupt until it is complete.
      if (e.getErrorCode() != ErrorCode.MALFORMED_INPUT
          || hasTimedOut(file)
          || directory.files().isSplittable(file)) {
        throw directory.files().addLocation(file, input.getPosition(), e);
      }
      return;
    }
    if (isCompleteRecord(input) || hasTimedOut(file)) {
      queueChunk(name, input, input.getLimit(), position.setCompletedVersion(getVersion(file)));
    }
  }

  private void queueChunk(String name, TextInput input, int end, FilePosition.Builder position)
      throws InterruptedException {
    int length = end - input.getOffset();
    byte[] bytes = BufferPool.acquireBuffer(length);
    System.arraycopy(input.getBuffer(), input.getOffset(), bytes, 0, length);
    input.setOffset(end);
    Chunk chunk = new Chunk(name, bytes, length, position.setOffset(input.getPosition()).build());
    positions.put(name, chunk.position);
    chunks.put(chunk);
  }

  /** A last line without a line feed is complete once it is a JSON object. */
  private static boolean isCompleteRecord(TextInput input) {
    try {
      if (!ByteSearch.isBlank(input.getBuffer(), input.getOffset(), input.getLimit())) {
        new JsonDecoder(List.of())
            .decodeRecord(input.getBuffer(), input.getOffset(), input.getLimit());
      }
      return true;
    } catch (KeelsonException e) {
      return false;
    }
  }

  private boolean hasTimedOut(ObjectMetadata file) {
    long nowNanos = System.nanoTime();
    return nowNanos - incompleteSinceNanos.computeIfAbsent(file, _ -> nowNanos)
        > INCOMPLETE_LINE_TIMEOUT.toNanos();
  }

  private static String getVersion(ObjectMetadata file) {
    return file.length() + ":" + file.version();
  }

  private KeelsonException createChangedError(String name, String change, FilePosition position) {
    return new KeelsonException(
        ErrorCode.INPUT_CHANGED,
        "%s/%s was %s after %d bytes of it were read; a monitored file may only grow"
            .formatted(directory.uri(), name, change, position.getOffset()));
  }
}
