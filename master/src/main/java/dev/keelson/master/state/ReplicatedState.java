package dev.keelson.master.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.migration.log.LogMigration;
import dev.keelson.master.raft.CopiedLog;
import dev.keelson.master.raft.LogApplication;
import dev.keelson.protocol.NestedMessages;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import java.io.IOException;
import java.util.List;

/**
 * The state that every master derives from the log, as one {@link StateComponent} per domain.
 * Leader and followers apply records in the same way. Thread-safe.
 *
 * <p>Each store has its own lock, so a reader of two stores can see a record in only the first that
 * applies it.
 */
public final class ReplicatedState implements LogApplication {
  static final int FORMAT_VERSION = 5;

  private static final int MIN_FORMAT_VERSION = 2;

  // The records of earlier protocol versions must have the effect that they had in their release.
  private static final int MIN_LOST_COMMIT_PROTOCOL_VERSION = 7;
  private static final int MIN_BATCH_RESTART_PROTOCOL_VERSION = 8;

  private final SequenceCounter sequence = new SequenceCounter();
  private final ClusterStore cluster = new ClusterStore();
  private final WorkerStore workers = new WorkerStore();
  private final GarbageStore garbage = new GarbageStore(sequence);
  private final RequestStore requests = new RequestStore();
  private final ObservationStore observations = new ObservationStore();
  private final UserStore users = new UserStore();
  private final CatalogStore catalog = new CatalogStore();
  private final JobStore jobs = new JobStore(sequence, garbage, requests, catalog);
  // The order is part of the log's format, because garbage ids derive from it. `cluster` precedes
  // `jobs`, so that a decision is counted before its garbage can be deleted.
  private final List<StateComponent> components =
      List.of(sequence, cluster, workers, garbage, requests, catalog, jobs, observations, users);

  public ClusterStore getCluster() {
    return cluster;
  }

  public WorkerStore getWorkers() {
    return workers;
  }

  public GarbageStore getGarbage() {
    return garbage;
  }

  public RequestStore getRequests() {
    return requests;
  }

  public CatalogStore getCatalog() {
    return catalog;
  }

  public ObservationStore getObservations() {
    return observations;
  }

  public UserStore getUsers() {
    return users;
  }

  public JobStore getJobs() {
    return jobs;
  }

  @Override
  public synchronized void applyRecord(ByteString content) {
    LogRecord record;
    try {
      record = NestedMessages.parseMessage(LogRecord.parser(), content);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the log record is malformed", e);
    }
    checkFormatVersion(record.getFormatVersion());
    LogRecord converted = LogMigration.convertRecord(record);
    if (record.hasLeader()
        && cluster.getProtocolVersion() >= MIN_LOST_COMMIT_PROTOCOL_VERSION
        && CopiedLog.mayBeRaisedTerm(
            cluster.getLeader().getEpoch(), record.getLeader().getEpoch())) {
      jobs.markPossiblyCommittedJobs();
    }
    if (record.getProtocolVersion() >= MIN_BATCH_RESTART_PROTOCOL_VERSION
        && record.getProtocolVersion() > cluster.getProtocolVersion()) {
      jobs.restartBatchJobs(record);
    }
    components.forEach(component -> component.applyRecord(converted));
  }

  @Override
  public ByteString createSnapshot() {
    StateSnapshot.Builder snapshot = StateSnapshot.newBuilder().setFormatVersion(FORMAT_VERSION);
    synchronized (this) {
      components.forEach(component -> component.writeSnapshot(snapshot));
    }
    return snapshot.build().toByteString();
  }

  @Override
  public synchronized void restoreSnapshot(ByteString content) {
    StateSnapshot snapshot;
    try {
      snapshot = parseSnapshot(content);
    } catch (IOException e) {
      throw new IllegalArgumentException("the log snapshot is malformed", e);
    }
    checkFormatVersion(snapshot.getFormatVersion());
    StateSnapshot converted = LogMigration.convertSnapshot(snapshot);
    components.forEach(component -> component.restoreSnapshot(converted));
  }

  /** Compacts each job before it parses the next, since all parsed jobs may exceed the heap. */
  private static StateSnapshot parseSnapshot(ByteString content) throws IOException {
    StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
    CodedInputStream input = content.newCodedInput();
    while (!input.isAtEnd()) {
      int startOffset = input.getTotalBytesRead();
      input.skipField(input.readTag());
      StateSnapshot field =
          NestedMessages.parseMessage(
              StateSnapshot.parser(), content.substring(startOffset, input.getTotalBytesRead()));
      if (field.getJobsCount() > 0) {
        snapshot.addJobs(JobRecordSizes.compactJob(field.getJobs(0)));
      } else {
        snapshot.mergeFrom(field);
      }
    }
    return snapshot.build();
  }

  private static void checkFormatVersion(int formatVersion) {
    if (formatVersion < MIN_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "the log has format version %d; this build reads versions %d to %d"
              .formatted(formatVersion, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
  }
}
