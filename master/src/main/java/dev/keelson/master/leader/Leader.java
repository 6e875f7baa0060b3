package dev.keelson.master.leader;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.master.access.GrantEnforcer;
import dev.keelson.master.access.TokenRecorder;
import dev.keelson.master.catalog.CatalogMaintainer;
import dev.keelson.master.catalog.ViewInputRecorder;
import dev.keelson.master.catalog.ViewMaintainer;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.garbage.GarbageCollector;
import dev.keelson.master.garbage.LogRollbackDetector;
import dev.keelson.master.planning.PlanningSupervisor;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.result.ResultReader;
import dev.keelson.master.stall.LeaderOperations;
import dev.keelson.protocol.transport.ProtocolVersion;
import dev.keelson.protocol.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that a master does only while it leads. It lives for one epoch, and rebuilds its state
 * from the log and the workers' registrations.
 */
public final class Leader {
  private static final Logger logger = LoggerFactory.getLogger(Leader.class);
  private static final int DELETION_THREAD_COUNT = 16;
  private static final Duration VIEW_INTERVAL = Duration.ofMillis(100);
  private static final Duration GARBAGE_INTERVAL = Duration.ofMillis(500);
  private static final Duration ISOLATED_READ_TIMEOUT = Duration.ofSeconds(20);

  private final LeaderContext context;
  private final LeaderOperations operations;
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
  private final ExecutorService jobThreads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("leader-job-", 0).daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final PlanningSupervisor planning;
  private final LeaderCore core;
  private final JobManager jobs;
  private final LogRollbackDetector rollbackDetector;
  private final GarbageCollector garbageCollector;
  private final JobSubmitter submitter;
  private final StatusReporter statusReporter;
  private final OperatorCommands commands;
  private final ResultReader resultReader;
  private final TokenRecorder tokenRecorder;

  /** {@code resignation} ends the epoch. */
  Leader(
      LeaderContext context,
      LeaderSettings settings,
      Transport transport,
      LeaderOperations operations,
      Runnable resignation) {
    this.operations = operations;
    this.context = context;
    this.resignation = resignation;
    long epoch = context.epoch();
    loop = EventLoop.createForThread(epoch, loopThread);
    streamLoop = EventLoop.createForThread(epoch, streamThread);
    planning =
        new PlanningSupervisor(
            settings.planningLimits(),
            (planner, abandonment) -> operations.prepareTask("The planner", planner, abandonment));
    LeaderEnvironment environment =
        new LeaderEnvironment(
            loop,
            streamLoop,
            task -> jobThreads.execute(operations.prepareTask("A job's step on the leader", task)),
            (state, statistics, shape) ->
                planning.planNextStep(
                    state, statistics, shape, PlanningSupervisor.Requester.LEADER),
            new ExitProbe(transport)::probeWorker);

    ReadIsolation readIsolation = new ReadIsolation(ISOLATED_READ_TIMEOUT, context.state());
    core = new LeaderCore(context, settings, environment, readIsolation, this::requestSweeps);
    jobs = core.getJobs();
    rollbackDetector = new LogRollbackDetector(context);
    garbageCollector =
        new GarbageCollector(
            context,
            garbageDeletionThreads,
            jobDeletionThreads,
            jobs.getCommits()::deleteStagedData,
            rollbackDetector::allowsDeletions,
            settings.maxHistoryJobCount(),
            loop.getNowMillis());
    WorkerManager workers = core.getWorkers();

    submitter =
        new JobSubmitter(context, loop, workers, jobs, readIsolation, planning, settings.groups());
    statusReporter = core.getStatusReporter();
    commands = new OperatorCommands(context, loop, workers, jobs, statusReporter);
    resultReader = new ResultReader(context, operations);
    tokenRecorder = new TokenRecorder(context);
    garbageCollector.retainResults(resultReader.getLeases()::isLeased);
    garbageCollector.retainFiles(jobs.getSavepoints()::listPinnedUris);
  }

  void start() {
    core.subscribeToLog();
    loopThread.start();
    garbageThread.start();
    jobThreads.execute(this::maintainStreamJobs);
    jobThreads.execute(new ViewInputRecorder(context)::runUntilInterrupted);
  }

  void stop() {
    operations.close();
    core.stop();
    jobThreads.shutdownNow();
    loopThread.interrupt();
    garbageThread.interrupt();
  }

  private void requestSweeps(List<String> jobIds) {
    garbageCollector.requestSweeps(jobIds);
  }

  private void runMainLoop() throws InterruptedException {
    long startMillis = loop.getNowMillis();
    if (context.state().getCluster().getProtocolVersion() < ProtocolVersion.CURRENT) {
      // Waits for the record of the protocol version, which restarts the live batch jobs.
      context.log().confirmLeadership();
    }
    jobs.recoverJobs();
    long recoveryMillis = loop.getNowMillis() - startMillis;
    loop.execute(
        () ->
            logger.info(
                "Read the inherited stream jobs in {} ms, and handled the messages that had queued up in {} ms",
                recoveryMillis,
                loop.getNowMillis() - startMillis - recoveryMillis));
    // The registrations that have queued up precede the timeout for adopting stream tasks.
    loop.execute(streamThread::start);
    loop.runEvents(
        () -> {
          statusReporter.logObservations(loop.getNowMillis());
          return core.advanceTime();
        });
  }

  private void runStreamLoop() {
    streamLoop.runEvents(jobs::runCoordinators);
  }

  private void runLoop(JobExecutor.JobTask body) {
    operations.prepareTask("The leader's event loop", () -> runUntilResignation(body)).run();
  }

  private void runUntilResignation(JobExecutor.JobTask body) {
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

  private static ExecutorService createDeletionThreads() {
    return BackgroundThreads.createExecutor("leader-deletion", DELETION_THREAD_COUNT);
  }

  private void maintainStreamJobs() {
    GrantEnforcer grants = new GrantEnforcer(context);
    ViewMaintainer views =
        new ViewMaintainer(
            context,
            (request, user) ->
                submitter.submitJob(request, user, OptionalLong.empty(), () -> false),
            jobThreads);
    try {
      while (true) {
        Thread.sleep(VIEW_INTERVAL);
        grants.failUnauthorizedJobs();
        views.maintainViews(loop.getNowMillis());
      }
    } catch (InterruptedException | LeadershipLostException | RejectedExecutionException _) {
      // The epoch has ended.
    }
  }

  private void collectGarbage() {
    CatalogMaintainer catalog = new CatalogMaintainer(context);
    try {
      while (true) {
        Thread.sleep(GARBAGE_INTERVAL);
        try {
          if (rollbackDetector.isLogCurrent()) {
            jobs.getSavepoints().startDueSavepoints(System.currentTimeMillis());
            catalog.maintainCatalog();
          }
          garbageCollector.collectGarbage(loop.getNowMillis());
        } catch (LeadershipLostException _) {
          return;
        } catch (RuntimeException e) {
          logger.warn("A pass of the garbage collection failed; retrying: {}", e.toString());
        }
      }
    } catch (InterruptedException _) {
      // The epoch has ended.
    } finally {
      garbageDeletionThreads.shutdownNow();
      jobDeletionThreads.shutdownNow();
    }
  }

  WorkerGateway.Receiver getWorkerReceiver() {
    return new WorkerGateway.Receiver(getEpoch(), loop, core);
  }

  /** Blocks until a quorum has confirmed that no later leader preceded this call. */
  public void confirmLeadership() {
    context.log().confirmLeadership(planning.getBatchingDelay());
  }

  /** Returns whether {@link #confirmLeadership} succeeds within {@code timeout}. */
  public boolean tryConfirmLeadership(Duration timeout) {
    return context.log().tryConfirmLeadership(timeout);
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

  public TokenRecorder getTokenRecorder() {
    return tokenRecorder;
  }

  public ResultReader getResultReader() {
    return resultReader;
  }
}
