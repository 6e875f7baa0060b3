package dev.keelson.master.leader;

import dev.keelson.master.commit.GarbageCollector;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.membership.Membership;
import dev.keelson.master.planning.PlanningSupervisor;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.transport.Transport;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that a master does only while it leads. It lives for one epoch, and rebuilds its state
 * from the log and the workers' registrations.
 */
public final class Leader {
  private static final Logger logger = LoggerFactory.getLogger(Leader.class);
  private static final long IDLE_TICK_MILLIS = Membership.TICK_INTERVAL_MILLIS / 4;
  private static final int DELETION_THREAD_COUNT = 16;
  private static final Duration GARBAGE_INTERVAL = Duration.ofMillis(500);
  private static final Duration ISOLATED_READ_TIMEOUT = Duration.ofSeconds(20);

  private final LeaderContext context;
  private final Runnable resignation;
  private final Thread loopThread =
      Thread.ofPlatform().name("leader-loop").daemon().unstarted(() -> runLoop(this::runMainLoop));
  private final Thread streamThread =
      Thread.ofPlatform()
          .name("leader-stream")
          .daemon()
          .unstarted(() -> runLoop(this::runStreamLoop));
  private final Thread garbageThread =
      Thread.ofPlatform().name("leader-garbage").daemon().unstarted(this::collectGarbage);
  private final ExecutorService garbageDeletionThreads = createDeletionThreads();
  private final ExecutorService jobDeletionThreads = createDeletionThreads();
  private final EventLoop loop;
  private final EventLoop streamLoop;
  private final JobExecutor executor;
  private final WorkerManager workers;

  private final JobManager jobs;
  private final GarbageCollector garbageCollector;
  private final JobSubmitter submitter;
  private final StatusReporter statusReporter;
  private final OperatorCommands commands;
  private final ResultReader resultReader;

  /** {@code resignation} ends the epoch. */
  Leader(
      LeaderContext context, LeaderSettings settings, Transport transport, Runnable resignation) {
    this.context = context;
    this.resignation = resignation;
    long epoch = context.epoch();
    loop = new EventLoop(epoch, loopThread);
    streamLoop = new EventLoop(epoch, streamThread);
    executor = new JobExecutor(context.log(), new PlanningSupervisor(settings.planningLimits()));
    StateMachines machines =
        StateMachines.createForEpoch(context, loop, streamLoop, settings.membership());
    ClusterTimeline timeline = new ClusterTimeline();

    ReadIsolation readIsolation = new ReadIsolation(ISOLATED_READ_TIMEOUT);
    jobs =
        new JobManager(context, machines, executor, readIsolation, settings.maxRunningJobCount());
    garbageCollector =
        new GarbageCollector(
            context,
            garbageDeletionThreads,
            jobDeletionThreads,
            jobs.getCommits()::deleteStagedData,
            settings.maxHistoryJobCount(),
            loop.getNowMillis());
    workers =
        new WorkerManager(
            machines,
            context.state(),
            timeline,
            jobs::logTaskFailure,
            garbageCollector::requestSweeps,
            new ExitProbe(transport));

    submitter =
        new JobSubmitter(
            context,
            loop,
            workers,
            jobs,
            readIsolation,
            executor.getPlanningSupervisor(),
            settings.maxUnfinishedJobCount());
    statusReporter = new StatusReporter(context, loop, workers, jobs, timeline);
    commands = new OperatorCommands(context, loop, workers, jobs, statusReporter);
    resultReader = new ResultReader(context);
  }

  void start() {
    context.state().setOutcomeListener(job -> loop.execute(() -> retireJob(job)));
    context.state().setChangeListener(jobs.getCommits()::handleJobChange);
    loopThread.start();
    garbageThread.start();
  }

  void stop() {
    loop.stop();
    streamLoop.stop();
    executor.stop();
    loopThread.interrupt();
    garbageThread.interrupt();
  }

  private void retireJob(JobRecord job) {
    logger.info("Job {} has ended as {}", job.getJobId(), job.getOutcome());
    jobs.removeJob(job.getJobId());
  }

  private void runMainLoop() throws InterruptedException {
    long startMillis = loop.getNowMillis();
    jobs.recoverJobs();
    long recoveryMillis = loop.getNowMillis() - startMillis;
    loop.execute(
        () ->
            logger.info(
                "Read the inherited jobs in {} ms, and handled the messages that had queued up in {} ms",
                recoveryMillis,
                loop.getNowMillis() - startMillis - recoveryMillis));
    // The registrations that have queued up precede the timeout for adopting stream tasks.
    loop.execute(streamThread::start);
    loop.runEvents(this::endIteration);
  }

  private void runStreamLoop() {
    streamLoop.runEvents(jobs::runCoordinators);
  }

  private void runLoop(JobExecutor.JobTask body) {
    try {
      body.run();
    } catch (InterruptedException | LeadershipLostException _) {
      // The epoch has ended.
    } catch (RuntimeException | Error e) {
      logger.error(
          "The event loop failed; resigning, so that the next leader rebuilds its state", e);
    } finally {
      loop.stop();
      streamLoop.stop();
      resignation.run();
    }
  }

  private long endIteration() {
    long nowMillis = loop.getNowMillis();
    workers.advanceTime(nowMillis);
    jobs.advanceTime(nowMillis);
    statusReporter.sampleJobs(nowMillis);
    return IDLE_TICK_MILLIS;
  }

  private static ExecutorService createDeletionThreads() {
    return Executors.newFixedThreadPool(
        DELETION_THREAD_COUNT, Thread.ofVirtual().name("leader-deletion-", 0).factory());
  }

  private void collectGarbage() {
    try {
      while (true) {
        Thread.sleep(GARBAGE_INTERVAL);
        garbageCollector.collectGarbage(loop.getNowMillis());
      }
    } catch (InterruptedException | LeadershipLostException _) {
      // The epoch has ended.
    } finally {
      garbageDeletionThreads.shutdownNow();
      jobDeletionThreads.shutdownNow();
    }
  }

  WorkerGateway.Receiver getWorkerReceiver() {
    return new WorkerGateway.Receiver(getEpoch(), loop, streamLoop, workers);
  }

  public long getEpoch() {
    return context.epoch();
  }

  public JobSubmitter getSubmitter() {
    return submitter;
  }

  public StatusReporter getStatusReporter() {
    return statusReporter;
  }

  public OperatorCommands getCommands() {
    return commands;
  }

  public ResultReader getResultReader() {
    return resultReader;
  }
}
