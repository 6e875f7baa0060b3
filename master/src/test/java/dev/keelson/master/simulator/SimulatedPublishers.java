package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishCommand;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.control.WriteOutcome;
import dev.keelson.spi.publish.FencingToken;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The publishers of one worker process, which follow publish.proto. */
final class SimulatedPublishers {
  private final SimulatedWorker worker;
  private long lastRequestMillis = Long.MIN_VALUE / 2;
  private final Map<PublisherKey, PublishResponse.Builder> responsesByPublisher = new HashMap<>();

  private record PublisherKey(FencingToken token, long publisherId) {}

  SimulatedPublishers(SimulatedWorker worker) {
    this.worker = worker;
  }

  boolean isBusy() {
    return !responsesByPublisher.isEmpty();
  }

  boolean hasRecentRequest() {
    return worker.cluster.events.getNowMillis() - lastRequestMillis < 1_500;
  }

  void closePublishers() {
    responsesByPublisher.clear();
  }

  void handleCommand(long epoch, PublishCommand command) {
    PublisherKey publisher =
        new PublisherKey(
            new FencingToken("", epoch, command.getAttempt()), command.getPublisherId());

    if (command.hasRequest()) {
      lastRequestMillis = worker.cluster.events.getNowMillis();
      PublishResponse.Builder response =
          PublishResponse.newBuilder().setPublisherId(publisher.publisherId());
      assertThat(responsesByPublisher.put(publisher, response))
          .as("%s was idle", publisher)
          .isNull();
      startWrite(publisher, command.getRequest(), response);
    } else if (command.getIsClosed()) {
      responsesByPublisher.remove(publisher);
    } else if (command.getIsWithdrawn()) {
      Optional.ofNullable(responsesByPublisher.get(publisher))
          .ifPresent(
              response ->
                  sendResponse(
                      publisher,
                      response
                          .clone()
                          .setFailure(
                              FailureCodec.createFailure(
                                  ErrorCode.SERVICE_UNAVAILABLE, "withdrawn"))));
    }
  }

  private void sendResponse(PublisherKey publisher, PublishResponse.Builder response) {
    responsesByPublisher.remove(publisher);
    worker.sendMessage(WorkerMessage.newBuilder().setPublishResponse(response));
  }

  /**
   * Fences the next table after half of the write time, and changes it after the other half. A step
   * that has started reaches its table, even if the publisher is closed or withdrawn meanwhile.
   */
  private void startWrite(
      PublisherKey publisher, PublishRequest request, PublishResponse.Builder response) {
    SinkWrites writes = request.getWrites(response.getOutcomesCount());
    int sinkIndex = writes.getSinkIndex();
    long fenceMillis = worker.cluster.tableWriteMillis / 2;
    long commitMillis =
        worker.cluster.tableWriteMillis - fenceMillis + worker.host.tableWriteDelayMillis;
    response.putOutcomes(sinkIndex, WriteOutcome.WRITE_NOT_SENT);
    worker.postAction(
        fenceMillis,
        () -> {
          runStep(
              response, sinkIndex, () -> fenceTable(publisher.token(), request, writes, response));
          if (!responsesByPublisher.containsKey(publisher)) {
            return;
          }
          boolean isSent =
              request.getOperation() == PublishRequest.Operation.PUBLISH
                  && !response.hasFailure()
                  && response.getOutcomesOrThrow(sinkIndex) == WriteOutcome.WRITE_ABSENT;
          if (isSent) {
            response.putOutcomes(sinkIndex, WriteOutcome.WRITE_UNKNOWN);
          }
          worker.postAction(
              commitMillis,
              () -> {
                if (isSent) {
                  runStep(
                      response,
                      sinkIndex,
                      () -> applyCommit(publisher.token(), request, writes, response));
                }
                if (!responsesByPublisher.containsKey(publisher)) {
                  return;
                }
                if (response.hasFailure()
                    || response.getOutcomesCount() == request.getWritesCount()) {
                  sendResponse(publisher, response);
                } else {
                  startWrite(publisher, request, response);
                }
              });
        });
  }

  private void fenceTable(
      FencingToken token,
      PublishRequest request,
      SinkWrites writes,
      PublishResponse.Builder response) {
    PublishRequest.Operation operation = request.getOperation();
    if (request.getPublishedSinkIndexesList().contains(writes.getSinkIndex())
        || operation == PublishRequest.Operation.VERIFY) {
      return;
    }
    SimulatedTable table = getTable(request, writes);
    long nowMillis = worker.cluster.events.getNowMillis();
    table.fenceTable(token, nowMillis);
    if (operation != PublishRequest.Operation.FENCE) {
      boolean isAbsent = table.lacksCommit(request.getOwnerId(), writes);
      response.putOutcomes(
          writes.getSinkIndex(),
          isAbsent ? WriteOutcome.WRITE_ABSENT : WriteOutcome.WRITE_PUBLISHED);
      if (isAbsent && operation == PublishRequest.Operation.PUBLISH) {
        table.checkConflict(nowMillis);
      }
    }
  }

  /** An outage that has begun since the commit was sent loses only its confirmation. */
  private void applyCommit(
      FencingToken token,
      PublishRequest request,
      SinkWrites writes,
      PublishResponse.Builder response) {
    SimulatedTable table = getTable(request, writes);
    table.advanceToken(token);
    table.applyCommit(request.getOwnerId(), writes);
    table.fenceTable(token, worker.cluster.events.getNowMillis());
    response.putOutcomes(writes.getSinkIndex(), WriteOutcome.WRITE_PUBLISHED);
  }

  private SimulatedTable getTable(PublishRequest request, SinkWrites writes) {
    return worker.cluster.getTable(request.getSinks(writes.getSinkIndex()).getTable().getName());
  }

  private static void runStep(PublishResponse.Builder response, int sinkIndex, Runnable step) {
    try {
      step.run();
    } catch (KeelsonException e) {
      response
          .setSinkIndex(sinkIndex)
          .setFailure(FailureCodec.createFailure(e.getErrorCode(), e.getMessage()));
    }
  }
}
