package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishCommand;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.control.WriteOutcome;
import dev.keelson.spi.publish.FencingToken;
import java.util.HashSet;
import java.util.Set;

/** The publishers of one worker process, which follow publish.proto. */
final class SimulatedPublishers {
  private final SimulatedWorker worker;
  private final Set<PublisherKey> busyPublishers = new HashSet<>();

  private record PublisherKey(FencingToken token, long publisherId) {}

  SimulatedPublishers(SimulatedWorker worker) {
    this.worker = worker;
  }

  boolean isBusy() {
    return !busyPublishers.isEmpty();
  }

  void closePublishers() {
    busyPublishers.clear();
  }

  void handleCommand(long epoch, PublishCommand command) {
    PublisherKey publisher =
        new PublisherKey(
            new FencingToken("", epoch, command.getAttempt()), command.getPublisherId());
    if (command.hasRequest()) {
      assertThat(busyPublishers.add(publisher)).as("%s was idle", publisher).isTrue();
      startWrite(
          publisher,
          command.getRequest(),
          PublishResponse.newBuilder().setPublisherId(publisher.publisherId()));
    } else if (command.getIsClosed()) {
      busyPublishers.remove(publisher);
    }
  }

  /** A write that has started reaches its table, even if the publisher is closed meanwhile. */
  private void startWrite(
      PublisherKey publisher, PublishRequest request, PublishResponse.Builder response) {
    worker.postAction(
        worker.cluster.tableWriteMillis,
        () -> {
          writeTable(publisher.token(), request, response);
          if (!busyPublishers.contains(publisher)) {
            return;
          }
          if (response.hasFailure() || response.getOutcomesCount() == request.getWritesCount()) {
            busyPublishers.remove(publisher);
            worker.sendMessage(WorkerMessage.newBuilder().setPublishResponse(response));
          } else {
            startWrite(publisher, request, response);
          }
        });
  }

  private void writeTable(
      FencingToken token, PublishRequest request, PublishResponse.Builder response) {
    SinkWrites writes = request.getWrites(response.getOutcomesCount());
    response.putOutcomes(writes.getSinkIndex(), WriteOutcome.WRITE_NOT_SENT);
    if (request.getPublishedSinkIndexesList().contains(writes.getSinkIndex())) {
      return;
    }
    SimulatedTable table =
        worker.cluster.getTable(request.getSinks(writes.getSinkIndex()).getTable().getName());
    try {
      if (request.getOperation() == PublishRequest.Operation.PUBLISH
          || request.getOperation() == PublishRequest.Operation.FENCE) {
        table.fenceTable(token, worker.cluster.events.getNowMillis());
      }
      if (request.getOperation() == PublishRequest.Operation.PUBLISH) {
        table.applyCommit(request.getOwnerId(), writes);
        response.putOutcomes(writes.getSinkIndex(), WriteOutcome.WRITE_PUBLISHED);
      }
    } catch (KeelsonException e) {
      response
          .setSinkIndex(writes.getSinkIndex())
          .setFailure(FailureCodec.createFailure(e.getErrorCode(), e.getMessage()));
    }
  }
}
