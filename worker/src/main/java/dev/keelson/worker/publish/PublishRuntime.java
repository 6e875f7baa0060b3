package dev.keelson.worker.publish;

import dev.keelson.columnar.MonitoredOperation;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishCommand;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.worker.runtime.WorkerServices;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Runs this worker's publishers. Each has a thread of normal priority and needs no slot, so batch
 * tasks cannot delay a commit. The worker's event loop calls all methods.
 */
public final class PublishRuntime implements AutoCloseable {
  private final WorkerServices services;
  private final String clusterId;
  private final Consumer<PublishResponse> responses;
  private final Map<Long, PublisherThread> threadsByPublisherId = new HashMap<>();

  /** Creates a runtime. {@code responses} sends to the leader, or drops if there is none. */
  public PublishRuntime(
      WorkerServices services, String clusterId, Consumer<PublishResponse> responses) {
    this.services = services;
    this.clusterId = clusterId;
    this.responses = responses;
  }

  public void handleCommand(long epoch, PublishCommand command) {
    if (command.hasRequest()) {
      FencingToken token = new FencingToken(clusterId, epoch, command.getAttempt());
      threadsByPublisherId
          .computeIfAbsent(command.getPublisherId(), id -> new PublisherThread(id, token))
          .startRequest(command.getRequest(), command.getStallCount());
    } else if (command.getIsWithdrawn()) {
      Optional.ofNullable(threadsByPublisherId.get(command.getPublisherId()))
          .ifPresent(PublisherThread::withdrawRequest);
    } else {
      Optional.ofNullable(threadsByPublisherId.remove(command.getPublisherId()))
          .ifPresent(PublisherThread::stopThread);
    }
  }

  /** Stops all publishers without waiting for them. The leader may then start new ones. */
  public void stopPublishers() {
    threadsByPublisherId.values().forEach(PublisherThread::stopThread);
    threadsByPublisherId.clear();
  }

  @Override
  public void close() {
    stopPublishers();
  }

  private final class PublisherThread {
    private final long publisherId;
    private final Publisher publisher;
    private final ExecutorService thread;
    private Optional<RequestProgress> unansweredRequest = Optional.empty();

    PublisherThread(long publisherId, FencingToken token) {
      this.publisherId = publisherId;
      publisher =
          new Publisher(
              services
                  .connectorContext()
                  .withMemory(
                      () -> services.memoryManager().createSharedReservation("Table commit")),
              token);
      thread =
          Executors.newSingleThreadExecutor(
              Thread.ofPlatform().name("publisher-" + publisherId).daemon().factory());
    }

    void startRequest(PublishRequest request, int stallCount) {
      RequestProgress progress = new RequestProgress();
      unansweredRequest = Optional.of(progress);
      MonitoredOperation operation =
          services
              .stallMonitor()
              .createOperation(
                  "The publisher of job %s on worker %s"
                      .formatted(request.getJobId(), services.workerId()),
                  stallCount,
                  stall -> services.eventLoop().execute(() -> handleStall(progress, stall)));
      thread.execute(
          operation.prepareTask(
              () -> {
                publisher.executeRequest(request, progress);
                services.eventLoop().execute(this::sendResponse);
              }));
    }

    /** The stall replaces an earlier failure, because the leader must count it. */
    private void handleStall(RequestProgress progress, MonitoredOperation.Stall stall) {
      if (unansweredRequest.equals(Optional.of(progress))) {
        unansweredRequest = Optional.empty();
        progress.cancelRequest();
        responses.accept(
            progress.getResponse().toBuilder()
                .setPublisherId(publisherId)
                .setFailure(FailureCodec.encodeFailure(stall.error()))
                .build());
      }
      stall.operation().interruptThreads();
    }

    /** The response is a failure, so the leader closes this publisher next. */
    void withdrawRequest() {
      unansweredRequest.ifPresent(RequestProgress::cancelRequest);
      sendResponse();
    }

    private void sendResponse() {
      unansweredRequest.ifPresent(
          progress ->
              responses.accept(
                  progress.getResponse().toBuilder().setPublisherId(publisherId).build()));
      unansweredRequest = Optional.empty();
    }

    void stopThread() {
      unansweredRequest.ifPresent(RequestProgress::cancelRequest);
      unansweredRequest = Optional.empty();
      thread.execute(publisher::close);
      thread.shutdown();
    }
  }
}
