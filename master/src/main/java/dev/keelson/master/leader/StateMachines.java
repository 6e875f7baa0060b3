package dev.keelson.master.leader;

import dev.keelson.master.commit.CommitCoordinator;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.membership.MembershipSettings;
import dev.keelson.master.membership.SlowWorkerDetector;
import dev.keelson.master.membership.WorkerRegistry;
import dev.keelson.master.scheduler.BatchScheduler;
import dev.keelson.master.stream.StreamCoordinator;
import dev.keelson.protocol.control.MasterMessage;

/**
 * The soft state of one epoch. Only {@code loop} accesses the other components, except that {@code
 * streamLoop} also calls {@code coordinator} and sends its commands. Only {@code streamLoop}
 * accesses {@code commits}.
 */
record StateMachines(
    EventLoop loop,
    EventLoop streamLoop,
    WorkerSessions sessions,
    WorkerRegistry registry,
    SlowWorkerDetector slowWorkers,
    BatchScheduler scheduler,
    StreamCoordinator coordinator,
    CommitCoordinator commits) {

  static StateMachines createForEpoch(
      LeaderContext context, EventLoop loop, EventLoop streamLoop, LeaderSettings leaderSettings) {
    MembershipSettings settings = leaderSettings.membership();
    long epoch = context.epoch();
    WorkerRegistry registry = new WorkerRegistry(settings, loop.getNowMillis());
    WorkerSessions sessions = new WorkerSessions(epoch, settings.suspectTimeoutMillis());
    SlowWorkerDetector slowWorkers =
        new SlowWorkerDetector(
            registry,
            (workerId, probe) ->
                sessions.sendWithoutDirectory(
                    workerId, MasterMessage.newBuilder().setHealthProbe(probe)),
            epoch);
    return new StateMachines(
        loop,
        streamLoop,
        sessions,
        registry,
        slowWorkers,
        new BatchScheduler(
            epoch, registry, slowWorkers, leaderSettings.groups(), loop.getNowMillis()),
        new StreamCoordinator(epoch),
        new CommitCoordinator(context.state().getJobs().listJobs(), loop.getNowMillis()));
  }
}
