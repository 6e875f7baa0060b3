package dev.keelson.master.leader;

import dev.keelson.protocol.control.WorkerMessage;

/** Passes the messages of one control connection to the event loops. One thread calls it. */
public final class ControlReceiver {
  private final LeaderEnvironment environment;
  private final WorkerManager workers;
  private final WorkerChannel channel;

  /** Until the main loop has handled the registration, all messages queue behind it. */
  private volatile boolean isRegistered;

  ControlReceiver(LeaderEnvironment environment, WorkerManager workers, WorkerChannel channel) {
    this.environment = environment;
    this.workers = workers;
    this.channel = channel;
  }

  public void handleMessage(WorkerMessage message) {
    if (isRegistered && message.hasPublishResponse()) {
      workers.handlePublishResponse(message.getPublishResponse());
    } else if (isRegistered && message.hasStreamReport()) {
      environment
          .streamLoop()
          .execute(() -> workers.handleStreamReport(channel, message.getStreamReport()));
    } else {
      environment
          .loop()
          .execute(
              () -> {
                workers.handleControlMessage(channel, message);
                if (message.hasRegistration()) {
                  isRegistered = true;
                }
              });
    }
  }

  public void handleClose() {
    environment.loop().execute(() -> workers.handleDisconnection(channel));
  }
}
