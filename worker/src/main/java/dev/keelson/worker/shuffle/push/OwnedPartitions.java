package dev.keelson.worker.shuffle.push;

import dev.keelson.columnar.MemoryBudget;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.MapProgress;
import dev.keelson.protocol.control.RunRelease;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.control.SubscriptionStatus;
import dev.keelson.protocol.http.MetricsPage;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.runtime.WorkerServices;
import dev.keelson.worker.shuffle.ExchangeInput;
import dev.keelson.worker.shuffle.RetainedData;
import dev.keelson.worker.shuffle.ShuffleFetcher;
import dev.keelson.worker.shuffle.SliceData;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The partitions of large shuffles that this worker owns. It fetches them while their maps finish,
 * and serves their runs to its own tasks and to other workers. The sources keep their outputs, so
 * runs can be discarded at any time. See journal/push-shuffle.md.
 *
 * <p>Belongs to the event loop, except for {@link #readRuns} and {@link #getFileBytes}.
 */
public final class OwnedPartitions implements AutoCloseable {
  private final WorkerServices services;
  private final ShuffleFetcher fetcher;
  private final ScatterPool scatterPool;
  private final Executor deletionExecutor;
  private final Consumer<SubscriptionStatus> statusListener;
  private final Subscriber.Context context;
  private final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();
  private long subscriptionCount;
  private long failureCount;

  /**
   * Creates a worker's owned partitions.
   *
   * @param sharesCore whether the scatter threads should yield the CPU to stream tasks
   * @param statusListener is told when a subscription changes its state
   */
  public OwnedPartitions(
      WorkerServices services,
      ShuffleFetcher fetcher,
      int slotCount,
      MemoryBudget budget,
      Executor deletionExecutor,
      BooleanSupplier sharesCore,
      Consumer<SubscriptionStatus> statusListener) {
    this.services = services;
    this.fetcher = fetcher;
    this.scatterPool = new ScatterPool(slotCount, budget, sharesCore);
    this.deletionExecutor = deletionExecutor;
    this.statusListener = statusListener;
    this.context =
        new Subscriber.Context(
            services, fetcher, scatterPool, this::computeBufferBytes, this::handleStateChange);
    services.eventLoop().scheduleRepeatedly(Subscriber.TICK_INTERVAL, this::handleTick);
  }

  /** Leaves half of the memory for fetched input to the tasks. */
  private long computeBufferBytes() {
    long fetchingCount = subscribers.stream().filter(Subscriber::isFetching).count();
    return fetcher.getMemoryBudgetBytes() / 2 / Math.max(1, fetchingCount);
  }

  private void handleTick() {
    for (Subscriber subscriber : subscribers) {
      if (subscriber.isFetching()) {
        subscriber.handleTick();
      }
    }
  }

  private void handleStateChange(Subscriber subscriber) {
    SubscriptionStatus status = subscriber.createStatus();
    if (status.getState() == SubscriptionStatus.State.FAILED) {
      failureCount++;
      subscribers.remove(subscriber);
    }
    statusListener.accept(status);
  }

  /** Applies the subscriptions, the progress and the releases of {@code command}. */
  public void handleCommand(BatchCommand command) {
    for (Subscription subscription : command.getSubscriptionsList()) {
      addSubscriber(subscription);
    }
    for (MapProgress progress : command.getMapProgressList()) {
      subscribers.stream()
          .filter(subscriber -> subscriber.getSubscription().getStage().equals(progress.getStage()))
          .filter(
              subscriber -> subscriber.getSubscription().getNodeIndex() == progress.getNodeIndex())
          .forEach(subscriber -> subscriber.recordProgress(progress));
    }
    command.getRunReleasesList().forEach(this::releasePartition);
  }

  private void addSubscriber(Subscription subscription) {
    Path pathPrefix = services.temporaryDirectory().resolve("run-" + ++subscriptionCount);
    Subscriber subscriber =
        new Subscriber(
            context, subscription, new SubscribedRuns(subscription, pathPrefix, deletionExecutor));
    List<RetainedData> ownedPartitions = new ArrayList<>();
    for (int partition : subscriber.getRuns().getRunsByPartition().keySet()) {
      subscribers.stream()
          .map(other -> other.getRuns().readPartition(subscription, partition))
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(ownedPartitions::add);
    }
    subscribers.add(subscriber);
    if (ownedPartitions.size() == subscriber.getRuns().getRunsByPartition().size()) {
      subscriber.divideRuns(ownedPartitions);
    } else {
      ownedPartitions.forEach(RetainedData::releaseData);
    }
  }

  private void releasePartition(RunRelease release) {
    for (Subscriber subscriber : subscribers) {
      Subscription subscription = subscriber.getSubscription();
      if (subscription.getId() == release.getSubscriptionId()
          && subscription.getStage().equals(release.getStage())) {
        subscriber.getRuns().applyRelease(release);
      }
    }
    removeSubscribers(subscriber -> subscriber.getRuns().countRuns() == 0);
  }

  public void removeStages(Predicate<StageKey> condition) {
    removeSubscribers(subscriber -> condition.test(subscriber.getSubscription().getStage()));
  }

  private void removeSubscribers(Predicate<Subscriber> condition) {
    List<Subscriber> removed = subscribers.stream().filter(condition).toList();
    subscribers.removeAll(removed);
    removed.forEach(Subscriber::closeSubscriber);
  }

  /** Deletes all runs that no task is reading, and reports that. */
  public void failSubscriptions(String reason) {
    subscribers.forEach(subscriber -> subscriber.failSubscription(reason));
  }

  /** Returns the state for a registration. */
  public List<SubscriptionStatus> listStatuses() {
    subscribers.forEach(Subscriber::forgetProgress);
    return subscribers.stream().map(Subscriber::createStatus).toList();
  }

  /** Names the jobs with tasks that run or wait for a slot on this worker. */
  public void setActiveJobs(Set<String> jobIds) {
    scatterPool.setActiveJobs(jobIds);
  }

  public boolean isOnlyOwner(List<String> ownerIds) {
    return ownerIds.equals(List.of(services.workerId()));
  }

  /** Starts to fetch {@code slice} from its owners, and what they lack from the sources. */
  public ExchangeInput openInput(SliceRead slice, List<String> ownerIds) {
    return fetcher.openInputFromRuns(
        slice.toBuilder().setAcceptsFileRanges(true).build(),
        ownerIds.contains(services.workerId())
            ? readRuns(slice)
            : new RetainedData(new SliceData()),
        ownerIds);
  }

  /** Returns what this worker's complete runs have of {@code read}, without blocking. */
  public RetainedData readRuns(SliceRead read) {
    List<RetainedData> parts =
        subscribers.stream()
            .map(subscriber -> subscriber.getRuns().readRuns(read))
            .filter(Objects::nonNull)
            .toList();
    // A reader takes those of the groups whose maps it lacks.
    return new RetainedData(
        SliceData.concatenate(parts.stream().map(RetainedData::data).toList()),
        () -> parts.forEach(RetainedData::releaseData));
  }

  public long getFileBytes() {
    return subscribers.stream().mapToLong(subscriber -> subscriber.getRuns().getFileBytes()).sum();
  }

  public void addMetrics(MetricsPage page) {
    page.addGauge(
        "keelson_shuffle_run_bytes", "Owned partitions on the local disk", getFileBytes());
    page.addCounter(
        "keelson_shuffle_subscriptions_total",
        "Ranges of partitions that the worker has owned",
        Map.of(),
        subscriptionCount);
    page.addCounter(
        "keelson_shuffle_failed_subscriptions_total",
        "Ranges of partitions that the worker has discarded before they were read",
        Map.of(),
        failureCount);
    page.addCounter(
        "keelson_shuffle_scatter_seconds_total",
        "Time in which fetched partitions were written to runs",
        Map.of(),
        scatterPool.getBusyNanos() / 1e9);
  }

  @Override
  public void close() {
    removeStages(_ -> true);
    scatterPool.close();
  }
}
