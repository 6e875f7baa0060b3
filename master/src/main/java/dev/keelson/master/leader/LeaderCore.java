package dev.keelson.master.leader;

import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.membership.WorkerRegistry;
import dev.keelson.master.scheduler.BatchScheduler;
import java.util.List;
import java.util.function.Consumer;

/**
 * Connects the state machines of one epoch to each other, the log and the workers. It has no
 * thread, clock or socket of its own, so {@link Leader} and the simulator run the same code.
 */
public final class LeaderCore {
  private static final long IDLE_TICK_MILLIS = WorkerRegistry.TICK_INTERVAL_MILLIS / 4;

  private final LeaderContext context;
  private final LeaderEnvironment environment;
  private final JobExecutor executor;
  private final BatchScheduler scheduler;
  private final JobManager jobs;
  private final WorkerManager workers;
  private final StatusReporter statusReporter;

  /** {@code endedJobListener} gets the ended jobs of which a registering worker still has data. */
  public LeaderCore(
      LeaderContext context,
      LeaderSettings settings,
      LeaderEnvironment environment,
      ReadIsolation readIsolation,
      Consumer<List<String>> endedJobListener) {
    this.context = context;
    this.environment = environment;
    executor = new JobExecutor(context.log(), environment.jobThreads(), environment.planner());
    StateMachines machines =
        StateMachines.createForEpoch(
            context, environment.loop(), environment.streamLoop(), settings);
    scheduler = machines.scheduler();
    ClusterTimeline timeline = new ClusterTimeline(context);
    jobs = new JobManager(context, machines, executor, readIsolation, settings.groups());
    workers =
        new WorkerManager(
            machines,
            context.state(),
            new WorkerLog(context, settings.membership().lostTimeoutMillis()),
            new ReaderWarningLog(context.state(), context.log()),
            timeline,
            jobs::logTaskFailure,
            endedJobListener,
            environment.exitProbe());
    statusReporter =
        new StatusReporter(context, environment.loop(), workers, jobs, timeline, settings.groups());
  }

  /** Makes every change of a job in the log an event. It precedes the epoch's first decision. */
  public void subscribeToLog() {
    context
        .state()
        .getJobs()
        .setOutcomeListener(job -> environment.loop().execute(() -> jobs.retireJob(job)));
    context.state().getJobs().setChangeListener(jobs.getCommits()::handleJobChange);
  }

  /**
   * Ends an iteration of the main loop. Returns the longest time in milliseconds until the next.
   */
  public long advanceTime() {
    long nowMillis = environment.loop().getNowMillis();
    workers.advanceTime(nowMillis);
    jobs.advanceTime(nowMillis);
    statusReporter.sampleJobs(nowMillis);
    return scheduler.hasDeferredReports() ? 0 : IDLE_TICK_MILLIS;
  }

  public ControlReceiver acceptConnection(WorkerChannel channel) {
    return new ControlReceiver(environment, workers, channel);
  }

  public JobManager getJobs() {
    return jobs;
  }

  public WorkerManager getWorkers() {
    return workers;
  }

  StatusReporter getStatusReporter() {
    return statusReporter;
  }

  void stop() {
    environment.loop().stop();
    environment.streamLoop().stop();
    executor.stop();
  }
}
