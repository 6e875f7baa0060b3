package dev.keelson.worker.publish;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.WriteOutcome;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.PendingWrites;
import dev.keelson.spi.TableCommands;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.GroupMember;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.RejectedRowHandler;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.WriteTracker;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the leader's requests for the sinks of one job. One thread uses an instance. */
final class Publisher implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Publisher.class);

  /** Each verification holds up to a few megabytes of file descriptions. */
  private static final int CONCURRENT_VERIFICATION_COUNT = 4;

  private final ConnectorContext context;
  private final ObjectStore store;
  private final FencingToken token;
  private final ReportedPins pins = new ReportedPins();
  private final JobCommitters committers;
  private final RejectedRowStore rejectedRowStore;
  private final DeadLetterPublisher deadLetters;

  Publisher(ConnectorContext context, FencingToken token) {
    this.context = context;
    store = context.objectStore();
    this.token = token;
    committers = new JobCommitters(new ConnectorRegistry(context.withPins(pins)), token);
    rejectedRowStore = new RejectedRowStore(context, token);
    deadLetters = new DeadLetterPublisher(context, committers, rejectedRowStore);
  }

  /** After a failure, the leader sends this publisher no further request. */
  void executeRequest(PublishRequest request, RequestProgress progress) {
    pins.setPins(request.getOldestPinMillisMap());
    tryStep(
        request,
        progress,
        () -> {
          switch (request.getOperation()) {
            case VERIFY -> verifyCommits(request, progress);
            case PUBLISH -> publishCommits(request, progress);
            case FENCE -> fenceTables(request, progress);
            case ADD_COLUMNS -> addColumns(request, progress);
            case PROBE_OUTCOME -> createProbe(request, progress).probeAbandonedCommit();
            case COPY_FILES -> new SavepointOperations(context, request, progress).copyFiles();
            case READ_MARKERS ->
                new SavepointOperations(context, request, progress).readMarkers(token);
            case ABORT -> abortPendingWrites(request, progress);
            case DELETE_STAGED_DATA -> {
              abortPendingWrites(request, progress);
              deleteStagedData(request, progress);
            }
            case UNRECOGNIZED ->
                throw new IllegalArgumentException(
                    "The operation %d is unknown".formatted(request.getOperationValue()));
          }
        });
  }

  /** Returns whether {@code step} has succeeded, and otherwise records its failure. */
  private static boolean tryStep(PublishRequest request, RequestProgress progress, Runnable step) {
    try {
      step.run();
      return true;
    } catch (RuntimeException | Error e) {
      logUnexpectedFailure(request, e);
      progress.recordFailure(e);
      return false;
    }
  }

  private static void logUnexpectedFailure(PublishRequest request, Throwable failure) {
    if (!(failure instanceof KeelsonException)) {
      logger.error(
          "Operation {} of job {} failed", request.getOperation(), request.getJobId(), failure);
    }
  }

  private Iterable<ByteString> readWrites(SinkWrites writes, RequestProgress progress) {
    return Iterables.transform(
        new PendingWrites(store, writes),
        write -> {
          progress.checkCancellation();
          return write;
        });
  }

  /** Divides {@code sinks} into transaction groups, in the order of their first members. */
  private static List<List<SinkWrites>> listGroups(PublishRequest request, List<SinkWrites> sinks) {
    Map<String, List<SinkWrites>> groups = new LinkedHashMap<>();
    for (SinkWrites writes : sinks) {
      String name = findGroupName(request, writes).orElse("sink " + writes.getSinkIndex());
      groups.computeIfAbsent(name, _ -> new ArrayList<>()).add(writes);
    }
    // Within a transaction, the tables are written in the order of the script.
    groups.values().forEach(group -> group.sort(Comparator.comparing(SinkWrites::getSinkIndex)));
    return List.copyOf(groups.values());
  }

  private static Optional<String> findGroupName(PublishRequest request, SinkWrites writes) {
    return request.getTransactionGroupsList().stream()
        .skip(writes.getSinkIndex())
        .findFirst()
        .filter(name -> !name.isEmpty());
  }

  private static List<SinkWrites> listUnpublishedSinks(PublishRequest request) {
    return request.getWritesList().stream()
        .filter(
            writes ->
                writes.getHasCommit()
                    && !request.getPublishedSinkIndexesList().contains(writes.getSinkIndex()))
        .toList();
  }

  /**
   * Verifications change nothing, so they overlap, except for transactions, which could wait for
   * each other's locks.
   */
  private void verifyCommits(PublishRequest request, RequestProgress progress) {
    List<SinkWrites> independentSinks = new ArrayList<>();
    for (List<SinkWrites> group : listGroups(request, request.getWritesList())) {
      if (findGroupName(request, group.getFirst()).isPresent()) {
        createVerification(request, group, progress).run();
      } else {
        independentSinks.addAll(group);
      }
    }
    for (List<SinkWrites> sinks :
        Lists.partition(independentSinks, CONCURRENT_VERIFICATION_COUNT)) {
      List<FutureTask<SinkWrites>> verifications =
          sinks.stream()
              .map(
                  writes ->
                      new FutureTask<>(
                          createVerification(request, List.of(writes), progress), writes))
              .toList();
      ParallelRequests.runInParallel(verifications, FutureTask::run);
      for (int index = 0; index < sinks.size(); index++) {
        progress.setCurrentSink(sinks.get(index).getSinkIndex());
        var _ = ParallelRequests.getResult(verifications.get(index));
      }
    }
  }

  /** Returns a verification that another thread may run. */
  private Runnable createVerification(
      PublishRequest request, List<SinkWrites> group, RequestProgress progress) {
    List<GroupMember> members = new ArrayList<>();
    for (SinkWrites writes : group) {
      progress.setCurrentSink(writes.getSinkIndex());
      members.add(
          new GroupMember(
              committers.getCommitter(request, writes.getSinkIndex()),
              createCommit(request, writes, progress, WriteTracker.NONE),
              Optional.empty()));
    }
    if (request.getIsSubmission()) {
      return () ->
          members.forEach(member -> verifySubmission(member, request.getUnpublishedCommitCount()));
    }
    return () -> members.getFirst().committer().verifyGroup(members);
  }

  /** With unpublished commits, a sink may continue from any of them. */
  private static void verifySubmission(GroupMember member, int unpublishedCommitCount) {
    SinkCommit commit = member.commit();
    long minSequenceNumber = Math.max(1, commit.sequenceNumber() - unpublishedCommitCount);
    for (long sequenceNumber = commit.sequenceNumber(); ; sequenceNumber--) {
      try {
        member
            .committer()
            .verifySubmission(
                new SinkCommit(
                    commit.ownerId(),
                    sequenceNumber,
                    commit.isStream(),
                    List.of(),
                    Long.MAX_VALUE,
                    WriteTracker.NONE,
                    commit.loadId()));
        return;
      } catch (KeelsonException e) {
        if (e.getErrorCode() != ErrorCode.SINK_CONFLICT || sequenceNumber <= minSequenceNumber) {
          throw e;
        }
      }
    }
  }

  private void addColumns(PublishRequest request, RequestProgress progress) {
    for (PublishRequest.AddedColumns columns : request.getAddedColumnsList()) {
      progress.setCurrentSink(columns.getSinkIndex());
      committers
          .getCommitter(request, columns.getSinkIndex())
          .addColumns(columns.getColumnNamesList());
    }
  }

  private void fenceTables(PublishRequest request, RequestProgress progress) {
    for (SinkWrites writes : listUnpublishedSinks(request)) {
      progress.setCurrentSink(writes.getSinkIndex());
      var _ = committers.getFencedCommitter(request, writes.getSinkIndex());
    }
  }

  private void publishCommits(PublishRequest request, RequestProgress progress) {
    List<SinkWrites> idleSinks =
        request.getWritesList().stream().filter(writes -> !writes.getHasCommit()).toList();
    // An inherited commit has no entry for a dead-letter table that the resume has added.
    IntStream.range(0, request.getSinksCount())
        .filter(
            index ->
                request.getWritesList().stream()
                    .noneMatch(writes -> writes.getHasCommit() && writes.getSinkIndex() == index))
        .forEach(index -> progress.setOutcome(index, WriteOutcome.WRITE_UNNECESSARY));
    if (!ParallelRequests.mapInParallel(
            listSequences(request), groups -> tryPublishSequence(request, groups, progress))
        .contains(false)) {
      publishRejectedRows(request, progress);
      deleteExpiredFiles(request, progress);
      for (SinkWrites writes : idleSinks) {
        progress.setCurrentSink(writes.getSinkIndex());
        committers
            .getCommitter(request, writes.getSinkIndex())
            .renewMarker(createCommit(request, writes, progress, WriteTracker.NONE));
      }
      if (request.getIsStream()) {
        for (SinkWrites writes : request.getWritesList()) {
          progress.addSinkWarnings(
              committers.getCommitter(request, writes.getSinkIndex()).pollWarnings());
        }
      }
    }
  }

  /**
   * Divides the unpublished groups into sequences that are published concurrently. A batch commit
   * is one sequence, because it must change no table if the first refuses it. So are the
   * transactions of a stream, because a row of one may reference a row of an earlier one.
   */
  private static List<List<List<SinkWrites>>> listSequences(PublishRequest request) {
    Map<Integer, List<List<SinkWrites>>> sequences = new LinkedHashMap<>();
    for (List<SinkWrites> group : listGroups(request, listUnpublishedSinks(request))) {
      boolean isIndependent =
          request.getIsStream() && findGroupName(request, group.getFirst()).isEmpty();
      sequences
          .computeIfAbsent(
              isIndependent ? group.getFirst().getSinkIndex() : -1, _ -> new ArrayList<>())
          .add(group);
    }
    return List.copyOf(sequences.values());
  }

  /**
   * Returns whether all {@code groups} hold the commit. A failure of the first ends the sequence.
   */
  private boolean tryPublishSequence(
      PublishRequest request, List<List<SinkWrites>> groups, RequestProgress progress) {
    boolean skipsFailedSinks = request.getSkipsFailedSinks();
    boolean isComplete = true;
    for (List<SinkWrites> group : groups) {
      if (tryPublishGroup(request, group, progress)) {
        skipsFailedSinks = true;
      } else if (skipsFailedSinks) {
        isComplete = false;
      } else {
        createProbe(request, progress)
            .probeRemainingSinks(step -> tryStep(request, progress, step));
        return false;
      }
    }
    return isComplete;
  }

  private boolean tryPublishGroup(
      PublishRequest request, List<SinkWrites> group, RequestProgress progress) {
    int sinkIndex = group.getFirst().getSinkIndex();
    try {
      progress.beginSinkStep(sinkIndex);
      publishGroup(request, group, progress);
      return true;
    } catch (RuntimeException | Error e) {
      logUnexpectedFailure(request, e);
      if (e instanceof KeelsonException failure
          && failure.getErrorCode() == ErrorCode.SINK_TAKEN_OVER) {
        group.forEach(writes -> progress.recordRefusal(writes.getSinkIndex()));
      }
      progress.recordFailure(sinkIndex, e);
      return false;
    } finally {
      progress.endSinkStep(sinkIndex);
    }
  }

  private CommitProbe createProbe(PublishRequest request, RequestProgress progress) {
    return new CommitProbe(new WriteFence(context, request, token), committers, progress);
  }

  /** Only a request that names a sink as published is known to have pins from after its commit. */
  private void deleteExpiredFiles(PublishRequest request, RequestProgress progress) {
    for (SinkWrites writes : request.getWritesList()) {
      int sinkIndex = writes.getSinkIndex();
      if (TableCommands.findVacuum(request.getSinks(sinkIndex).getCommandsList()).isEmpty()) {
        continue;
      }
      progress.setCurrentSink(sinkIndex);
      if (request.getPublishedSinkIndexesList().contains(sinkIndex)) {
        progress.addWarnings(
            committers
                .getCommitter(request, sinkIndex)
                .deleteExpiredFiles(createCommit(request, writes, progress, WriteTracker.NONE)));
      } else {
        progress.reportPendingDeletions();
      }
    }
  }

  private void publishGroup(
      PublishRequest request, List<SinkWrites> group, RequestProgress progress) {
    List<Integer> sinkIndexes = group.stream().map(SinkWrites::getSinkIndex).toList();
    WriteTracker tracker =
        progress.createTracker(
            sinkIndexes,
            () -> {
              if (group.stream().anyMatch(writes -> writes.getSequenceNumber() <= 1)) {
                new WriteFence(context, request, token).beginWrite(sinkIndexes);
              }
            });
    List<GroupMember> members = new ArrayList<>();
    for (SinkWrites writes : group) {
      progress.checkCancellation();
      members.add(
          new GroupMember(
              committers.getFencedCommitter(request, writes.getSinkIndex()),
              createCommit(request, writes, progress, tracker),
              createRejectedRowHandler(request, writes)));
    }
    progress.trackPublication(
        sinkIndexes, () -> members.getFirst().committer().publishGroup(members));
  }

  private Optional<RejectedRowHandler> createRejectedRowHandler(
      PublishRequest request, SinkWrites writes) {
    boolean omitsRows = omitsRejectedRows(request, writes);
    if (!omitsRows && !request.getIsResumedCommit()) {
      return Optional.empty();
    }
    // The resumed job may have left a list of rejected rows, which an attempt without any
    // supersedes.
    RejectedRowHandler handler = rejectedRowStore.createHandler(request, writes.getSinkIndex());
    return Optional.of(
        new RejectedRowHandler() {
          @Override
          public boolean allowsRejectedRows() {
            return omitsRows;
          }

          @Override
          public void recordRejectedRows(List<RejectedRow> rows) {
            if (!omitsRows && !rows.isEmpty()) {
              throw new KeelsonException(ErrorCode.ROW_REJECTED, rows.getFirst().reason());
            }
            handler.recordRejectedRows(rows);
          }
        });
  }

  /** Stores the rows that the sinks have rejected, in this attempt or an earlier one. */
  private void publishRejectedRows(PublishRequest request, RequestProgress progress) {
    List<RejectedRows> buffers = new ArrayList<>();
    try {
      publishRejectedRows(request, progress, buffers);
    } finally {
      buffers.forEach(RejectedRows::close);
    }
  }

  private void publishRejectedRows(
      PublishRequest request, RequestProgress progress, List<RejectedRows> buffers) {
    Map<Integer, List<RejectedRow>> deadLettersBySinkIndex = new TreeMap<>();
    for (SinkWrites writes : request.getWritesList()) {
      int sinkIndex = writes.getSinkIndex();
      progress.setCurrentSink(sinkIndex);
      if (!writes.getHasCommit()
          || !(omitsRejectedRows(request, writes) || request.getIsResumedCommit())) {
        continue;
      }
      buffers.add(new RejectedRows(context.createMemoryReservation()));
      rejectedRowStore.readRejectedRows(request, sinkIndex, buffers.getLast());
      List<RejectedRow> rows = buffers.getLast().getRows();
      if (rows.isEmpty()) {
        continue;
      }
      String destination = "the dead-letter table";
      if (usesDeadLetterTable(request, writes)) {
        deadLettersBySinkIndex.put(sinkIndex, rows);
      } else {
        destination = rejectedRowStore.writeSkippedRows(request, "sink-" + sinkIndex, rows);
      }
      progress.addRejectedRows(
          rows.size(),
          "Table %s rejected %d rows of checkpoint %d; they are in %s"
              .formatted(
                  request.getSinks(sinkIndex).getTable().getName(),
                  rows.size(),
                  request.getCheckpointId(),
                  destination));
    }
    List<Integer> outcomeIndexes = List.of(request.getSinksCount());
    if (deadLettersBySinkIndex.isEmpty()
        || request.getPublishedSinkIndexesList().containsAll(outcomeIndexes)) {
      progress.setOutcome(request.getSinksCount(), WriteOutcome.WRITE_UNNECESSARY);
    } else {
      progress.setCurrentSink(request.getSinksCount() - 1);
      progress.trackPublication(
          outcomeIndexes,
          () ->
              deadLetters.publishRows(
                  request, deadLettersBySinkIndex, progress.createTracker(outcomeIndexes)));
    }
  }

  private static boolean omitsRejectedRows(PublishRequest request, SinkWrites writes) {
    return usesDeadLetterTable(request, writes) || request.getSkipsRejectedRows();
  }

  private static boolean usesDeadLetterTable(PublishRequest request, SinkWrites writes) {
    return request.getHasDeadLetterSink() && writes.getSinkIndex() < request.getSinksCount() - 1;
  }

  /** An outage fails the request, which the leader repeats. A table that is gone needs no abort. */
  private void abortPendingWrites(PublishRequest request, RequestProgress progress) {
    if (!request.getAbortsPendingWrites()) {
      return;
    }
    if (request.getIsCommitInDoubt()) {
      tryStep(request, progress, new WriteFence(context, request, token)::fenceResolvedJob);
    }
    for (int sinkIndex = 0; sinkIndex < request.getSinksCount(); sinkIndex++) {
      progress.setCurrentSink(sinkIndex);
      try {
        committers
            .getCommitter(request, sinkIndex)
            .abortPendingWrites(request.getIsCommitInDoubt());
      } catch (KeelsonException e) {
        if (e.getErrorCode().getCategory() == ErrorCode.Category.EXTERNAL) {
          progress.recordFailure(e);
        } else {
          logger.warn(
              "Cannot abort the pending writes of job {}: {}", request.getJobId(), e.getMessage());
        }
      }
    }
  }

  private void deleteStagedData(PublishRequest request, RequestProgress progress) {
    for (int sinkIndex = 0; sinkIndex < request.getSinksCount(); sinkIndex++) {
      progress.setCurrentSink(sinkIndex);
      List<Iterable<ByteString>> decidedWrites = new ArrayList<>();
      for (SinkWrites writes : request.getWritesList()) {
        if (writes.getSinkIndex() == sinkIndex) {
          decidedWrites.add(readWrites(writes, progress));
        }
      }
      List<SinkCommit> publishedCommits = new ArrayList<>();
      long sequenceNumber = request.getPublishedSequenceNumbersOrDefault(sinkIndex, 0);
      if (sequenceNumber > 0) {
        publishedCommits.add(
            new SinkCommit(request.getOwnerId(), sequenceNumber, request.getIsStream(), List.of()));
      }
      if (request.getHasDeadLetterSink() && sinkIndex == request.getSinksCount() - 1) {
        if (request.getHasUnpublishedCommits()) {
          continue;
        }
        deadLetters
            .findLastCommit(request.getJobId())
            .ifPresent(
                commit -> {
                  decidedWrites.add(commit.getPendingWritesList());
                  // The commit is stored before it is published, so only its predecessor is
                  // certain.
                  if (commit.getSequenceNumber() > 1) {
                    publishedCommits.add(
                        new SinkCommit(
                            commit.getOwnerId(), commit.getSequenceNumber() - 1, false, List.of()));
                  }
                });
      }
      committers
          .getCommitter(request, sinkIndex)
          .deleteStagedData(request.getJobId(), Iterables.concat(decidedWrites), publishedCommits);
    }
  }

  private SinkCommit createCommit(
      PublishRequest request, SinkWrites writes, RequestProgress progress, WriteTracker tracker) {
    return new SinkCommit(
        request.getOwnerId(),
        writes.getSequenceNumber(),
        request.getIsStream(),
        readWrites(writes, progress),
        request.getMaxDecidedSequenceNumbersOrDefault(
            writes.getSinkIndex(), writes.getSequenceNumber()),
        tracker,
        Optional.of(request.getLoadId()).filter(loadId -> !loadId.isEmpty()));
  }

  @Override
  public void close() {
    committers.close();
  }
}
