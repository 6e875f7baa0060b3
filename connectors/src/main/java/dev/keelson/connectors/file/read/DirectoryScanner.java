package dev.keelson.connectors.file.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.DirectoryListing;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.metadata.SparkCommitLog;
import dev.keelson.connectors.file.read.FileMatcher.UnreadFile;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.text.TextInput;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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

  /** Storage that gives no response for this long counts as unreachable. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(2);

  private final MonitoredPath directory;
  private final InstantSource clock;
  private final BlockingQueue<ScanEvent> events = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final Thread thread;

  // Only the scanner's thread accesses these.
  private final FilePositions positions;
  private final FileMatcher matcher;
  private final GrowthVerifier verifier;
  private final SparkCommitLog sparkLog;

  // Only the scanner's thread writes these.
  private final AtomicLong unqueuedBytes = new AtomicLong();
  private volatile @Nullable RuntimeException failure;
  private volatile @Nullable String outageCause;
  private volatile long progressTimeNanos = System.nanoTime();

  /**
   * Starts a scanner. {@code checkpoint} has the positions of all readers, and {@code clock}
   * measures timeouts.
   */
  public DirectoryScanner(
      MonitoredPath directory,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> checkpoint,
      InstantSource clock) {
    this.directory = directory;
    this.clock = clock;
    positions = new FilePositions(readerIndex, readerCount, checkpoint, this::queueEvent);
    verifier = new GrowthVerifier(directory, clock);
    sparkLog = new SparkCommitLog(directory.store(), directory.uri());
    matcher = new FileMatcher(directory, positions, verifier, this::queueEvent, clock);
    thread = Thread.ofPlatform().daemon().name("directory-scanner").start(this::scanRepeatedly);
  }

  Optional<ScanEvent> pollEvent(Duration timeout) {
    if (failure != null && events.isEmpty()) {
      throw failure;
    }
    try {
      return Optional.ofNullable(events.poll(timeout.toNanos(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
  }

  /**
   * Returns the text of the last listing that has not been polled; an estimate if it is compressed.
   */
  long getUnreadBytes() {
    return Math.max(0, unqueuedBytes.get())
        + events.stream()
            .mapToLong(event -> event instanceof ScanEvent.Lines lines ? lines.length() : 0)
            .sum();
  }

  /** Returns whether the next event is overdue by more than {@code timeout}. */
  boolean isStalled(Duration timeout) {
    return System.nanoTime() - progressTimeNanos > directory.interval().plus(timeout).toNanos();
  }

  Optional<String> findOutageCause() {
    if (outageCause == null
        && events.isEmpty()
        && isStalled(RESPONSE_TIMEOUT)
        && System.nanoTime() - matcher.getAccessTimeNanos() > RESPONSE_TIMEOUT.toNanos()) {
      return Optional.of(
          "%s has not responded for %d s".formatted(directory.uri(), RESPONSE_TIMEOUT.toSeconds()));
    }
    return Optional.ofNullable(outageCause);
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
        } catch (KeelsonException e) {
          if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
            throw e;
          }
          if (outageCause == null) {
            LOGGER.warn("{}; retrying every {}", e.getMessage(), directory.interval());
          }
          outageCause = e.getMessage();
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

  private void scanDirectory() {
    long startTimeMillis = System.currentTimeMillis();
    long listingTimeMillis = clock.millis();
    List<UnreadFile> unreadFiles = matcher.matchListing(listFiles(), listingTimeMillis);
    long remainingBytes = unreadFiles.stream().mapToLong(this::estimateUnreadBytes).sum();
    for (UnreadFile unread : unreadFiles) {
      unqueuedBytes.set(remainingBytes);
      remainingBytes -= estimateUnreadBytes(unread);
      matcher.tryAccess(unread.metadata(), () -> readNewLines(unread));
    }
    unqueuedBytes.set(0);
    queueEvent(new ScanEvent.ScanEnd(startTimeMillis, matcher.getDeferralCause()));
  }

  private Map<String, ObjectMetadata> listFiles() {
    String uri = directory.uri();
    Map<String, ObjectMetadata> files = new HashMap<>();
    for (ObjectMetadata file : sparkLog.selectCommittedFiles(directory.store().listObjects(uri))) {
      if (DirectoryListing.isDataFile(uri, file) && !file.uri().endsWith(".tmp")) {
        files.put(
            DirectoryListing.getRelativePath(uri, file),
            DirectoryListing.checkFileName(directory.store(), file));
      }
    }
    if (files.isEmpty()
        && ObjectUris.isFileUri(uri)
        && !Files.isDirectory(ObjectUris.toPath(uri))) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE, "the directory %s does not exist".formatted(uri));
    }
    return files;
  }

  private long estimateUnreadBytes(UnreadFile file) {
    long textBytes =
        directory.files().listRanges(file.metadata()).stream()
            .mapToLong(FileRange::byteCount)
            .sum();
    return Math.max(
        0, textBytes - file.key().map(key -> positions.getPosition(key).getOffset()).orElse(0L));
  }

  private void readNewLines(UnreadFile unread) {
    ObjectMetadata file = unread.metadata();
    // The file may have been replaced while the earlier files of the listing were read.
    FileHead head = FileHead.readHead(directory, file);
    FilePosition position = matcher.findStartPosition(unread, head).orElse(null);
    if (position == null) {
      return;
    }
    String identity = FilePositions.readIdentity(file);
    try (TextInput input =
        directory
            .files()
            .openFile(directory.getReadableVersion(file), position.getOffset(), Long.MAX_VALUE)) {
      queueLines(
          unread.key().orElseGet(FilePositions::createKey),
          file,
          input,
          head.applyToPosition(position).clearCompletedVersion().setIdentity(identity));
    }
  }

  private void queueLines(
      String key, ObjectMetadata file, TextInput input, FilePosition.Builder position) {
    String version = FilePositions.getVersion(file);
    try {
      input.skipByteOrderMark();
      while (input.findLineEnd() < input.getLimit()) {
        int end = input.getLimit();
        while (input.getBuffer()[end - 1] != '\n') {
          end--;
        }
        if (end == input.getLimit() && input.isExhausted()) {
          position.setCompletedVersion(version);
        }
        queueChunk(key, file, input, end, position);
      }
    } catch (KeelsonException e) {
      // Locating the error reads the file again, which is wasted on an unfinished compressed file.
      throw directory.files().isSplittable(file) || matcher.hasTimedOut(file)
          ? directory.files().addLocation(file, input.getPosition(), e)
          : e;
    }
    if (position.getCompletedVersion().isEmpty()
        && (FileHead.isCompleteRecord(input.getBuffer(), input.getOffset(), input.getLimit())
            || matcher.hasTimedOut(file))) {
      queueChunk(key, file, input, input.getLimit(), position.setCompletedVersion(version));
    }
  }

  private void queueChunk(
      String key, ObjectMetadata file, TextInput input, int end, FilePosition.Builder position) {
    verifier.verifyChunk(key, file, position.build());
    int length = end - input.getOffset();
    byte[] bytes = BufferPool.acquireBuffer(length);
    System.arraycopy(input.getBuffer(), input.getOffset(), bytes, 0, length);
    input.setOffset(end);
    if (position.hasContentChecksum()) {
      position.setContentChecksum(
          ContentChecksums.extendChecksum(position.getContentChecksum(), bytes, length));
    }
    FilePosition next = position.setOffset(input.getPosition()).build();
    positions.putPosition(key, next);
    queueEvent(new ScanEvent.Lines(key, bytes, length, next));
    unqueuedBytes.addAndGet(-length);
  }

  private void queueEvent(ScanEvent event) {
    outageCause = null;
    try {
      events.put(event);
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
    progressTimeNanos = System.nanoTime();
  }

  private KeelsonException translateInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new KeelsonException(
        ErrorCode.CANCELLED, "Interrupted while reading " + directory.uri(), cause);
  }
}
