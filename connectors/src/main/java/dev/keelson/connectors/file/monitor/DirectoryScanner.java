package dev.keelson.connectors.file.monitor;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.connectors.file.fingerprint.RecordHashes;
import dev.keelson.connectors.file.metadata.DirectoryListing;
import dev.keelson.connectors.file.metadata.TableFormats;
import dev.keelson.connectors.file.migration.LegacyPositions;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.text.TextInput;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Lists a monitored directory and emits its new lines. One thread scans. */
final class DirectoryScanner {
  private final MonitoredPath directory;
  private final long maxKnownFileCount;
  private final Consumer<ScanEvent> events;
  private final KnownFiles knownFiles;
  private final FileAccess access;
  private final GrowthVerifier verifier;
  private final CopyDetector copies;
  private final FileMatcher matcher;
  private final UncommittedFileFilter uncommittedFiles;
  private final AtomicLong unreadBytes = new AtomicLong();
  private ConcatenationDetector concatenations;
  private long nextExpirationMillis = Long.MIN_VALUE;

  /** Creates a scanner that continues at {@code checkpoint}. {@code clock} measures timeouts. */
  DirectoryScanner(
      MonitoredPath directory,
      Map<String, ByteString> checkpoint,
      long maxKnownFileCount,
      InstantSource clock,
      Consumer<ScanEvent> events) {
    this.directory = directory;
    this.maxKnownFileCount = maxKnownFileCount;
    this.events = events;
    knownFiles = new KnownFiles(checkpoint);
    LegacyPositions legacyPositions =
        new LegacyPositions(
            directory.store(),
            knownFiles,
            directory.repeatedTextPolicy() == RepeatedTextPolicy.SKIP);
    access = new FileAccess(clock);
    verifier = new GrowthVerifier(directory, clock);
    copies = new CopyDetector(directory, knownFiles, legacyPositions, access);
    matcher =
        new FileMatcher(directory, knownFiles, legacyPositions, verifier, copies, access, events);
    uncommittedFiles = new UncommittedFileFilter(directory, knownFiles, access);
    concatenations = new ConcatenationDetector(knownFiles, access);
  }

  /** Returns the text that the current scan has yet to emit. Any thread may call it. */
  long getUnreadBytes() {
    return Math.max(0, unreadBytes.get());
  }

  /** Returns when the latest access to a file began. Any thread may call it. */
  long getAccessTimeNanos() {
    return access.getAccessTimeNanos();
  }

  void scanDirectory() {
    long startTimeMillis = System.currentTimeMillis();
    access.startScan();
    verifier.startScan();
    List<ListedFile> files = listFiles();
    List<UnreadFile> unreadFiles = matcher.matchListing(files);
    directory.deletedFileRetention().ifPresent(this::expireDeletedFiles);
    checkKnownFileCount(unreadFiles);
    long remainingBytes = unreadFiles.stream().mapToLong(this::estimateUnreadBytes).sum();
    unreadBytes.set(remainingBytes);
    concatenations = new ConcatenationDetector(knownFiles, access);
    if (detectsConcatenations()) {
      // A file can be appended to another one before it has been read itself.
      unreadFiles.stream()
          .skip(1)
          .map(UnreadFile::file)
          .forEach(file -> access.tryAccess(file, () -> concatenations.addUnreadFile(file)));
    }
    for (UnreadFile unread : unreadFiles) {
      unreadBytes.set(remainingBytes);
      remainingBytes -= estimateUnreadBytes(unread);
      access.tryAccess(unread.file(), () -> readNewLines(unread));
    }
    unreadBytes.set(0);
    matcher.checkMissingFiles();
    Optional<String> incompleteLine = describeIncompleteLine(files);
    events.accept(
        new ScanEvent.ScanEnd(
            startTimeMillis,
            access.getDeferralCause().isEmpty(),
            access.getDeferralCause().or(() -> incompleteLine).or(uncommittedFiles::getWaitCause),
            knownFiles.drainChanges()));
  }

  private boolean detectsConcatenations() {
    return directory.repeatedTextPolicy() != RepeatedTextPolicy.READ;
  }

  private List<ListedFile> listFiles() {
    String uri = directory.uri();
    List<ListedFile> files = new ArrayList<>();
    List<ObjectMetadata> objects = directory.store().listObjects(uri);
    TableFormats.rejectContainedTables(uri, objects);
    for (ObjectMetadata object : uncommittedFiles.selectFiles(objects)) {
      if (DirectoryListing.isDataFile(uri, object)) {
        ListedFile file =
            directory.identifyFile(DirectoryListing.checkFileName(directory.store(), object));
        if (file.identity().isEmpty()) {
          access.deferInput(object.uri() + " is being moved");
        } else {
          files.add(file);
        }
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

  private void expireDeletedFiles(Duration retention) {
    long nowMillis = access.getListingTimeMillis();
    if (nowMillis < nextExpirationMillis) {
      return;
    }
    nextExpirationMillis = nowMillis + FileAccess.TIMEOUT.toMillis();
    Set<String> awaitedKeys = Set.copyOf(knownFiles.listAwaitedKeys());
    knownFiles.getPositions().entrySet().stream()
        .filter(
            entry ->
                entry.getValue().hasMissingSinceMillis()
                    && nowMillis - entry.getValue().getMissingSinceMillis() > retention.toMillis()
                    && !awaitedKeys.contains(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(knownFiles::removePosition);
  }

  private void checkKnownFileCount(List<UnreadFile> unreadFiles) {
    Map<String, FilePosition> positions = knownFiles.getPositions();
    long newFileCount =
        unreadFiles.stream().filter(unread -> !positions.containsKey(unread.key())).count();
    if (newFileCount > 0 && positions.size() + newFileCount > maxKnownFileCount) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has had %d files, and this worker's memory holds the positions of at most %d. Resume the job on workers with more memory, or with the table option '%s' set to a duration after which no deleted file returns"
              .formatted(
                  directory.uri(),
                  positions.size() + newFileCount,
                  maxKnownFileCount,
                  MonitoredPath.RETENTION_OPTION));
    }
  }

  /** Names a file whose last line has lacked its end for longer than a writer usually buffers. */
  private Optional<String> describeIncompleteLine(List<ListedFile> files) {
    Set<String> names =
        knownFiles.listPresentKeys().stream()
            .map(knownFiles::getPosition)
            .filter(position -> !position.getIncompleteVersion().isEmpty())
            .map(FilePosition::getName)
            .collect(Collectors.toSet());
    Optional<String> description = Optional.empty();
    for (ListedFile file : files) {
      if (names.contains(file.name()) && access.hasTimedOut(file)) {
        description = Optional.of(file.metadata().uri() + " ends in an incomplete line");
      }
    }
    return description;
  }

  private FilePosition getPosition(UnreadFile unread) {
    return knownFiles.getPositions().containsKey(unread.key())
        ? knownFiles.getPosition(unread.key())
        : FilePosition.newBuilder()
            .setName(unread.file().name())
            .setIdentity(unread.file().identity())
            .build();
  }

  private long estimateUnreadBytes(UnreadFile unread) {
    long textBytes =
        directory.files().listRanges(unread.file().metadata()).stream()
            .mapToLong(FileRange::byteCount)
            .sum();
    return Math.max(0, textBytes - getPosition(unread).getOffset());
  }

  private void readNewLines(UnreadFile unread) {
    ListedFile file = unread.file();
    RecordHashes head = RecordHashes.readHead(file, 0);
    GrowthVerifier.verifyIdentity(file);
    FilePosition start = copies.skipCopiedText(unread, head, getPosition(unread)).orElse(null);
    if (start == null) {
      return;
    }
    if (start.getSharesText()) {
      knownFiles.putPosition(unread.key(), start);
    }
    FilePosition.Builder position =
        start.toBuilder().clearCompletedVersion().clearIncompleteVersion();
    try (TextInput input = file.openText(start.getOffset(), Long.MAX_VALUE)) {
      input.skipByteOrderMark();
      ChunkQueue chunks =
          new ChunkQueue(
              unread,
              position.build(),
              verifier,
              chunk -> emitChunk(unread, head, chunk, position));
      boolean hasFinalLineFeed = false;
      while (input.findLineEnd() < input.getLimit()) {
        int end = input.getLimit();
        while (input.getBuffer()[end - 1] != '\n') {
          end--;
        }
        if (end == input.getLimit() && input.isExhausted()) {
          hasFinalLineFeed = true;
          break;
        }
        chunks.addChunk(input, end);
      }
      chunks.flushChunks();
      if (hasFinalLineFeed
          || RecordHashes.isCompleteRecord(
              input.getBuffer(), input.getOffset(), input.getLimit())) {
        position.setCompletedVersion(file.getVersion());
        chunks.emitLastChunk(input);
      } else {
        GrowthVerifier.verifyIdentity(file);
        knownFiles.putPosition(
            unread.key(), position.setIncompleteVersion(file.getVersion()).build());
      }
    }
  }

  /** Emits the text that follows {@code position}, and advances that. */
  private void emitChunk(
      UnreadFile unread, RecordHashes head, ChunkQueue.Chunk chunk, FilePosition.Builder position) {
    ListedFile file = unread.file();
    RecordHashes records = chunk.hashes();
    if (detectsConcatenations()) {
      concatenations.checkRecords(
          file, head.getHead(0), chunk.end().offset() - chunk.length(), records);
    }
    for (int index = 0;
        index < records.getRecordCount()
            && position.getHeadRecordHashesCount() < RecordHashes.HEAD_RECORD_COUNT;
        index++) {
      position.addHeadRecordHashes(records.getHash(index));
    }
    if (records.getRecordCount() > 0) {
      position.clearSharesText().clearHasCompressedSuccessor();
    }
    int length = chunk.length();
    byte[] bytes = chunk.bytes();
    FilePosition next =
        position
            .setOffset(chunk.end().offset())
            .setTailHash(records.extendTailHash(position.getTailHash()))
            .setLongTailHash(records.extendLongTailHash(position.getLongTailHash()))
            .setContentChecksum(chunk.end().checksum())
            .build();
    knownFiles.putPosition(unread.key(), next);
    events.accept(
        new ScanEvent.Lines(
            bytes,
            length,
            chunk.lineEnds(),
            next,
            file.metadata().modificationTimeMillis(),
            knownFiles.drainChanges()));
    unreadBytes.addAndGet(-length);
  }
}
