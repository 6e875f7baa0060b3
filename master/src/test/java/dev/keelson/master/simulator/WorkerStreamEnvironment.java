package dev.keelson.master.simulator;

import dev.keelson.master.stream.SimulatedStreamEnvironment;
import dev.keelson.master.stream.SimulatedStreamWorker;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.WorkerMessage;

/** Runs the stream tasks of a {@link SimulatedWorker} on its process and its connection. */
final class WorkerStreamEnvironment extends SimulatedStreamEnvironment {
  private final SimulatedWorker process;

  WorkerStreamEnvironment(SimulatedWorker process, long seed) {
    super(seed);
    this.process = process;
  }

  @Override
  protected long getTimeMillis() {
    return process.cluster.events.getNowMillis();
  }

  @Override
  protected void sendReport(SimulatedStreamWorker worker, StreamReport report) {
    process.sendMessage(WorkerMessage.newBuilder().setStreamReport(report));
  }

  @Override
  protected void scheduleOnWorker(SimulatedStreamWorker worker, long delayMillis, Runnable action) {
    process.postAction(delayMillis, action);
  }
}
