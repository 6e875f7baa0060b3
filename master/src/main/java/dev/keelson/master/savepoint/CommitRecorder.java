package dev.keelson.master.savepoint;

import com.google.common.base.Suppliers;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.CommitRecord;
import dev.keelson.protocol.control.CommitRecordList;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.spi.PendingWrites;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the source positions of one job's decided checkpoints beside their publication, which does
 * not wait for it. It rewrites one segment, which keeps the latest records and only those older
 * ones at which a replay must place a barrier. Thread-safe.
 */
public final class CommitRecorder {
  private static final Logger logger = LoggerFactory.getLogger(CommitRecorder.class);

  /** A sink holds one of the last three checkpoints. */
  private static final int RECENT_RECORD_COUNT = 4;

  /** Bounds the input between two barriers of a replay. */
  private static final long STEP_RECORD_COUNT = 1_000_000;

  private static final int MAX_SEGMENT_BYTES = 32 << 10;

  /** During a longer outage of the storage, the oldest records are dropped. */
  private static final int MAX_UNSTORED_SEGMENT_COUNT = 256;

  private static final int MAX_QUEUED_COUNT = 256;

  private final Supplier<SavepointDirectory> directory;
  private final long epoch;
  private final Executor executor;

  // This object's monitor guards these fields.
  private final Queue<StreamCheckpoint> queue = EvictingQueue.create(MAX_QUEUED_COUNT);
  private boolean isWriting;

  // Only the running write accesses these fields.
  private final NavigableMap<Long, CommitRecordList> unstoredSegments = new TreeMap<>();
  private final List<CommitRecord> requiredRecords = new ArrayList<>();
  private final Deque<CommitRecord> recentRecords = new ArrayDeque<>();
  private StreamCheckpoint lastCheckpoint = StreamCheckpoint.getDefaultInstance();

  /** The job of an edit is in the log, and has a directory, only at its first decision. */
  CommitRecorder(Supplier<SavepointDirectory> directory, long epoch, Executor executor) {
    this.directory = Suppliers.memoize(directory::get);
    this.epoch = epoch;
    this.executor = executor;
  }

  /** Takes the checkpoints in the order of their ids. Does not block. */
  public synchronized void addCheckpoint(StreamCheckpoint checkpoint) {
    queue.add(checkpoint);
    if (!isWriting) {
      isWriting = true;
      executor.execute(this::writeRecords);
    }
  }

  private synchronized List<StreamCheckpoint> takeCheckpoints() {
    List<StreamCheckpoint> checkpoints = List.copyOf(queue);
    queue.clear();
    isWriting = !checkpoints.isEmpty();
    return checkpoints;
  }

  private void writeRecords() {
    for (List<StreamCheckpoint> checkpoints = takeCheckpoints();
        !checkpoints.isEmpty();
        checkpoints = takeCheckpoints()) {
      checkpoints.stream().filter(this::hasNews).forEachOrdered(this::appendRecord);
      try {
        while (unstoredSegments.firstEntry() instanceof Map.Entry<Long, CommitRecordList> segment) {
          ChecksummedMessages.writeMessage(
              directory.get().store(),
              directory.get().getSegmentUri(epoch, segment.getKey()),
              segment.getValue());
          unstoredSegments.remove(segment.getKey());
        }
      } catch (KeelsonException e) {
        logger.debug("The next checkpoint repeats the write to {}", directory.get().uri(), e);
      }
    }
  }

  private boolean hasNews(StreamCheckpoint checkpoint) {
    return !checkpoint.hasReplay()
        && (lastCheckpoint.getCheckpointId() == 0
            || checkpoint.getRecordCount() != lastCheckpoint.getRecordCount()
            || checkpoint.getDeadLetterCount() != lastCheckpoint.getDeadLetterCount()
            || checkpoint.getSinksList().stream().anyMatch(SinkWrites::getHasCommit));
  }

  private void appendRecord(StreamCheckpoint checkpoint) {
    CommitRecord record = createRecord(checkpoint);
    if (requiredRecords.stream().mapToInt(CommitRecord::getSerializedSize).sum()
        > MAX_SEGMENT_BYTES) {
      requiredRecords.clear();
      recentRecords.clear();
    }
    // Which events were late depends on the watermark between exactly these two barriers.
    boolean hasDeadLetters = checkpoint.getDeadLetterCount() != lastCheckpoint.getDeadLetterCount();
    if (hasDeadLetters
        && !recentRecords.isEmpty()
        && !requiredRecords.contains(recentRecords.getLast())) {
      requiredRecords.add(recentRecords.getLast());
    }
    if (hasDeadLetters
        || requiredRecords.isEmpty()
        || checkpoint.getRecordCount() - requiredRecords.getLast().getCheckpoint().getRecordCount()
            >= STEP_RECORD_COUNT) {
      requiredRecords.add(record);
    }
    recentRecords.addLast(record);
    if (recentRecords.size() > RECENT_RECORD_COUNT) {
      recentRecords.removeFirst();
    }
    lastCheckpoint = record.getCheckpoint();
    NavigableMap<Long, CommitRecord> records = new TreeMap<>();
    Iterables.concat(requiredRecords, recentRecords)
        .forEach(kept -> records.put(kept.getCheckpoint().getCheckpointId(), kept));
    unstoredSegments.put(
        records.firstKey(), CommitRecordList.newBuilder().addAllRecords(records.values()).build());
    if (unstoredSegments.size() > MAX_UNSTORED_SEGMENT_COUNT) {
      unstoredSegments.pollFirstEntry();
    }
  }

  private CommitRecord createRecord(StreamCheckpoint checkpoint) {
    CommitRecord.Builder record = CommitRecord.newBuilder().setCheckpoint(removeFiles(checkpoint));
    for (SinkWrites writes : checkpoint.getSinksList()) {
      try {
        if (writes.getHasCommit()) {
          record.putMarkerDigests(
              writes.getSinkIndex(),
              PendingWrites.computeDigest(new PendingWrites(directory.get().store(), writes)));
        }
      } catch (KeelsonException e) {
        logger.debug(
            "No takeover can continue from checkpoint {}", checkpoint.getCheckpointId(), e);
      }
    }
    return record.build();
  }

  /** Returns {@code CommitRecord.checkpoint}. */
  static StreamCheckpoint removeFiles(StreamCheckpoint checkpoint) {
    StreamCheckpoint.Builder result =
        checkpoint.toBuilder().clearOperators().clearScanCopies().clearTemporaryFiles();
    result.getSinksBuilderList().forEach(sink -> sink.clearPendingWrites().clearManifests());
    return result.build();
  }
}
