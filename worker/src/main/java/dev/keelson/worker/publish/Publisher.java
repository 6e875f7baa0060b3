package dev.keelson.worker.publish;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.ConnectorRegistry;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes the leader's requests for the sinks of one job. One thread uses an instance. */
final class Publisher implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Publisher.class);

  /** Each verification holds up to a few megabytes of file descriptions. */
  private static final int CONCURRENT_VERIFICATION_COUNT = 4;

  private final ObjectStore store;
  private final ReportedPins pins = new ReportedPins();
  private final JobCommitters committers;
  private final RejectedRowStore rejectedRowStore;
  private final DeadLetterPublisher deadLetters;
  private volatile boolean isCancelled;

  Publisher(ConnectorContext context, FencingToken token) {
    store = context.objectStore();
    committers = new JobCommitters(new ConnectorRegistry(context.withPins(pins)), token);
    rejectedRowStore = new RejectedRowStore(context, token);
    deadLetters = new DeadLetterPublisher(context, committers, rejectedRowStore);
  }

  /** Returns the response. After a failure, the leader sends this publisher no further request. */
  PublishResponse.Builder executeRequest(PublishRequest request) {
    PublishResponse.Builder response = PublishResponse.newBuilder();
    pins.setPins(request.getOldestPinMillisMap());
    try {
      switch (request.getOperation()) {
        case VERIFY -> verifyCommits(request, response);
        case PUBLISH -> publishCommits(request, response);
        case DELETE_STAGED_DATA -> deleteStagedData(request, response);
        case UNRECOGNIZED ->
            throw new IllegalArgumentException(
                "The operation %d is unknown".formatted(request.getOperationValue()));
      }
    } catch (RuntimeException | Error e) {
      if (!(e instanceof KeelsonException)) {
        logger.error(
            "Operation {} of job {} failed", request.getOperation(), request.getJobId(), e);
      }
      response.setFailure(FailureCodec.encodeFailure(e));
    }
    return response;
  }

  /** Ends the request at its next sink or pending write. Any thread may call it. */
  void cancelRequest() {
    isCancelled = true;
  }

  private void checkCancellation() {
    if (isCancelled) {
      throw new KeelsonException(ErrorCode.CANCELLED, "The publisher is closed");
    }
  }

  private Iterable<ByteString> readWrites(SinkWrites writes) {
    return Iterables.transform(
        new PendingWrites(store, writes),
        write -> {
          checkCancellation();
          return write;
        });
  }

  private void forEachSink(
      PublishRequest request, PublishResponse.Builder response, Consumer<SinkWrites> operation) {
    for (SinkWrites writes : request.getWritesList()) {
      checkCancellation();
      response.setSinkIndex(writes.getSinkIndex());
      operation.accept(writes);
      response.addCompletedSinkIndexes(writes.getSinkIndex());
    }
  }

  /** Verifications change nothing, so they overlap. The first sink that fails is reported. */
  private void verifyCommits(PublishRequest request, PublishResponse.Builder response) {
    for (List<SinkWrites> group :
        Lists.partition(request.getWritesList(), CONCURRENT_VERIFICATION_COUNT)) {
      List<FutureTask<SinkWrites>> verifications = new ArrayList<>();
      for (SinkWrites writes : group) {
        checkCancellation();
        response.setSinkIndex(writes.getSinkIndex());
        SinkCommitter committer = committers.getCommitter(request, writes.getSinkIndex());
        verifications.add(new FutureTask<>(() -> verifyCommit(request, writes, committer), writes));
      }
      ParallelRequests.runInParallel(verifications, FutureTask::run);
      for (int index = 0; index < group.size(); index++) {
        response.setSinkIndex(group.get(index).getSinkIndex());
        response.addCompletedSinkIndexes(
            ParallelRequests.getResult(verifications.get(index)).getSinkIndex());
      }
    }
  }

  /** With unpublished commits, a sink may continue from any of them. */
  private void verifyCommit(PublishRequest request, SinkWrites writes, SinkCommitter committer) {
    long minSequenceNumber =
        Math.max(1, writes.getSequenceNumber() - request.getUnpublishedCommitCount());
    for (long sequenceNumber = writes.getSequenceNumber(); ; sequenceNumber--) {
      try {
        committer.verifyCommit(
            createCommit(request, writes.toBuilder().setSequenceNumber(sequenceNumber).build()));
        return;
      } catch (KeelsonException e) {
        if (e.getErrorCode() != ErrorCode.SINK_CONFLICT || sequenceNumber <= minSequenceNumber) {
          throw e;
        }
      }
    }
  }

  private void publishCommits(PublishRequest request, PublishResponse.Builder response) {
    Map<Integer, List<RejectedRow>> deadLettersBySinkIndex = new TreeMap<>();
    forEachSink(
        request,
        response,
        writes -> {
          List<RejectedRow> rows = publishCommit(request, writes);
          if (rows.isEmpty()) {
            return;
          }
          String destination = "the dead-letter table";
          if (usesDeadLetterTable(request, writes)) {
            deadLettersBySinkIndex.put(writes.getSinkIndex(), rows);
          } else {
            destination =
                rejectedRowStore.writeSkippedRows(request, "sink-" + writes.getSinkIndex(), rows);
          }
          response.setRejectedRowCount(response.getRejectedRowCount() + rows.size());
          response.addWarnings(
              "Table %s rejected %d rows of checkpoint %d; they are in %s"
                  .formatted(
                      request.getSinks(writes.getSinkIndex()).getTable().getName(),
                      rows.size(),
                      request.getCheckpointId(),
                      destination));
        });
    if (!deadLettersBySinkIndex.isEmpty()) {
      response.setSinkIndex(request.getSinksCount() - 1);
      deadLetters.publishRows(request, deadLettersBySinkIndex);
    }
  }

  /** Returns the rows that the sink has rejected. */
  private List<RejectedRow> publishCommit(PublishRequest request, SinkWrites writes) {
    SinkCommit commit = createCommit(request, writes);
    if (!writes.getHasCommit()) {
      committers.getCommitter(request, writes.getSinkIndex()).renewMarker(commit);
      return List.of();
    }
    SinkCommitter committer = committers.getFencedCommitter(request, writes.getSinkIndex());
    if (usesDeadLetterTable(request, writes) || request.getSkipsRejectedRows()) {
      return rejectedRowStore.collectRejectedRows(
          request,
          writes.getSinkIndex(),
          handler -> committer.publishAcceptedRows(commit, handler));
    }
    committer.publishCommit(commit);
    return List.of();
  }

  private static boolean usesDeadLetterTable(PublishRequest request, SinkWrites writes) {
    return request.getHasDeadLetterSink() && writes.getSinkIndex() < request.getSinksCount() - 1;
  }

  private void deleteStagedData(PublishRequest request, PublishResponse.Builder response) {
    for (int sinkIndex = 0; sinkIndex < request.getSinksCount(); sinkIndex++) {
      response.setSinkIndex(sinkIndex);
      List<Iterable<ByteString>> decidedWrites = new ArrayList<>();
      for (SinkWrites writes : request.getWritesList()) {
        if (writes.getSinkIndex() == sinkIndex) {
          decidedWrites.add(readWrites(writes));
        }
      }
      if (request.getHasDeadLetterSink() && sinkIndex == request.getSinksCount() - 1) {
        deadLetters
            .findLastCommit(request.getJobId())
            .ifPresent(commit -> decidedWrites.add(commit.getPendingWritesList()));
      }
      committers
          .getCommitter(request, sinkIndex)
          .deleteStagedData(request.getJobId(), Iterables.concat(decidedWrites));
    }
  }

  private SinkCommit createCommit(PublishRequest request, SinkWrites writes) {
    return new SinkCommit(
        request.getOwnerId(),
        writes.getSequenceNumber(),
        request.getIsStream(),
        readWrites(writes));
  }

  @Override
  public void close() {
    committers.close();
  }
}
