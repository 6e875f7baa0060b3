package dev.keelson.master.membership;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.Backoff;
import dev.keelson.protocol.control.HealthProbe;
import dev.keelson.protocol.control.HealthReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Excludes the workers whose CPU, disk or network is much slower than that of their peers, and
 * readmits them. It is a single-threaded state machine without I/O. See journal/gray-failures.md.
 *
 * <p>Late work makes a worker a <em>candidate</em>, but a hot key or cold code delays work too. So
 * in a <em>round</em>, the candidates and a few random <em>references</em> measure their machines
 * at the same time with fixed work. Only consecutive rounds with the same verdict change a status.
 *
 * <p>A worker's own threads, such as the JIT compilers of a new process, can delay its probes too.
 * If they can explain the measured rates, the exclusion is <em>deferred</em>: it happens only if
 * all probes of the next {@link #MAX_DEFERRAL_MILLIS} are slow. Shuffle traffic is useful work, so
 * a worker that it explains is never excluded.
 *
 * <p>Invariant: one round runs at a time, and each false alarm raises the delay that the next
 * candidate needs, until false alarms are rare. Overload therefore causes few probes, and no
 * exclusion, because it slows the references too.
 */
public final class SlowWorkerDetector {
  private static final long CHECK_INTERVAL_MILLIS = 250;
  private static final long ROUND_TIMEOUT_MILLIS = 6_000;
  private static final double MIN_DELAY_MILLIS = 1_000;
  // A candidate's delay is at least this multiple of the median delay.
  private static final double MIN_RELATIVE_DELAY = 1.8;
  private static final double THRESHOLD_HALF_LIFE_MILLIS = 30_000;
  private static final double DELAY_HALF_LIFE_MILLIS = 5_000;
  private static final int REFERENCE_COUNT = 3;
  static final int PEER_COUNT = 3;
  private static final int MIN_CANDIDATE_LIMIT = 64;
  private static final int WORKERS_PER_CANDIDATE = 10;
  private static final int MIN_VERDICT_COUNT = 2;
  // On a host with more runnable threads than cores, one sample can be off by a factor of three.
  private static final int MARGINAL_VERDICT_COUNT = 4;
  private static final int FIRST_CPU_SAMPLE_MILLIS = 80;
  private static final int CONFIRMING_CPU_SAMPLE_MILLIS = 500;
  private static final Backoff PROBE_INTERVALS = new Backoff(4_000, 16_000);
  // The time until a slow worker is first probed again. It doubles with each further exclusion.
  private static final Backoff MIN_EXCLUSION_DURATIONS = new Backoff(5_000, 320_000);
  private static final long HISTORY_MILLIS = 600_000;
  private static final long MAX_DEFERRAL_MILLIS = 10_000;
  private static final long DEFERRED_PROBE_INTERVAL_MILLIS = 2_000;
  private static final long NO_DEFERRAL = Long.MAX_VALUE;

  private static final class History {
    double delayMillis;
    // Above the common threshold for a worker with a hot key, which must not hide the slow ones.
    double thresholdMillis;
    boolean isProbeRequested;
    long nextProbeMillis = Long.MIN_VALUE / 2;
    int probeCount;
    // The consecutive rounds whose verdict differs from the worker's status.
    int verdictCount;
    int exclusionCount;
    // When the worker's own load stops explaining its slow probes.
    long deferralEndMillis = NO_DEFERRAL;

    boolean isExclusionDeferred() {
      return deferralEndMillis != NO_DEFERRAL;
    }

    void deferExclusion(long nowMillis) {
      verdictCount = 0;
      deferralEndMillis = Math.min(deferralEndMillis, nowMillis + MAX_DEFERRAL_MILLIS);
      nextProbeMillis = Math.min(deferralEndMillis, nowMillis + DEFERRED_PROBE_INTERVAL_MILLIS);
    }

    void resetVerdicts() {
      verdictCount = 0;
      deferralEndMillis = NO_DEFERRAL;
    }
  }

  private record Round(
      long id,
      long deadlineMillis,
      List<String> candidateIds,
      List<String> referenceIds,
      Map<String, HealthReport> reports) {
    boolean isComplete() {
      return reports.size() == candidateIds.size() + referenceIds.size();
    }

    /**
     * Without enough references, as when all workers are candidates, it includes the other
     * candidates.
     */
    List<HealthReport> listPeerReports(String workerId) {
      return (referenceIds.size() < REFERENCE_COUNT ? reports.keySet() : referenceIds)
          .stream()
              .filter(id -> !id.equals(workerId))
              .map(reports::get)
              .filter(Objects::nonNull)
              .toList();
    }
  }

  private final WorkerRegistry registry;
  private final BiConsumer<String, HealthProbe> sender;
  private final SplittableRandom random;
  private final Map<String, History> histories = new HashMap<>();
  private @Nullable Round round;
  private long roundCount;
  private double commonThresholdMillis = MIN_DELAY_MILLIS;
  private long lastCheckMillis = Long.MIN_VALUE / 2;

  public SlowWorkerDetector(
      WorkerRegistry registry, BiConsumer<String, HealthProbe> sender, long seed) {
    this.registry = registry;
    this.sender = sender;
    this.random = new SplittableRandom(seed);
  }

  /**
   * Records that a task on the worker, or a fetch to or from it, took {@code delayMillis} too long.
   */
  public void recordDelay(String workerId, double delayMillis) {
    getHistory(workerId).delayMillis += delayMillis;
  }

  /** Records that the worker is one of several that may delay a stream job or a commit. */
  public void requestProbe(String workerId) {
    getHistory(workerId).isProbeRequested = true;
  }

  public void handleReport(String workerId, HealthReport report) {
    if (round != null && round.id() == report.getRoundId()) {
      round.reports().put(workerId, report);
    }
  }

  public void advanceTime(long nowMillis) {
    if (round != null) {
      if (!round.isComplete() && nowMillis < round.deadlineMillis()) {
        return;
      }
      finishRound(round, nowMillis);
      round = null;
    }
    if (nowMillis - lastCheckMillis >= CHECK_INTERVAL_MILLIS && !histories.isEmpty()) {
      startRound(nowMillis);
      decayHistories(nowMillis);
    }
  }

  private void decayHistories(long nowMillis) {
    double elapsedMillis = (double) Math.min(nowMillis - lastCheckMillis, ROUND_TIMEOUT_MILLIS);
    double decay = Math.pow(0.5, elapsedMillis / DELAY_HALF_LIFE_MILLIS);
    double thresholdDecay = Math.pow(0.5, elapsedMillis / THRESHOLD_HALF_LIFE_MILLIS);
    commonThresholdMillis = Math.max(MIN_DELAY_MILLIS, commonThresholdMillis * thresholdDecay);
    lastCheckMillis = nowMillis;
    histories.keySet().removeIf(workerId -> registry.findStatus(workerId).isEmpty());
    for (History history : histories.values()) {
      history.delayMillis *= decay;
      history.thresholdMillis *= thresholdDecay;
      history.isProbeRequested = false;
      if (nowMillis - history.nextProbeMillis > HISTORY_MILLIS) {
        history.probeCount = 0;
        history.exclusionCount = 0;
      }
    }
  }

  private void startRound(long nowMillis) {
    List<WorkerStatus> workers = new ArrayList<>(registry.listStatuses());
    workers.removeIf(
        worker ->
            !worker.isAlive() || worker.isLeaving() || (worker.isExcluded() && !worker.isSlow()));
    if (workers.size() < 2) {
      return;
    }
    double[] delaysMillis =
        workers.stream()
            .mapToDouble(worker -> getHistory(worker.getWorkerId()).delayMillis)
            .sorted()
            .toArray();
    double minDelayMillis =
        Math.max(
            commonThresholdMillis,
            MIN_RELATIVE_DELAY * delaysMillis[(delaysMillis.length - 1) / 2]);
    List<String> candidateIds =
        workers.stream()
            .filter(worker -> isCandidate(worker, minDelayMillis, nowMillis))
            .map(WorkerStatus::getWorkerId)
            .sorted(
                Comparator.comparing((String id) -> getHistory(id).verdictCount == 0)
                    .thenComparingLong(id -> getHistory(id).nextProbeMillis))
            .limit(Math.max(MIN_CANDIDATE_LIMIT, workers.size() / WORKERS_PER_CANDIDATE))
            .toList();
    if (candidateIds.isEmpty()) {
      return;
    }
    workers.removeIf(worker -> worker.isSlow() || !worker.isResponsive());
    Collections.shuffle(workers, random);
    Set<String> candidates = Set.copyOf(candidateIds);
    List<String> referenceIds =
        workers.stream()
            .map(WorkerStatus::getWorkerId)
            .filter(id -> !candidates.contains(id))
            .limit(REFERENCE_COUNT)
            .toList();
    round =
        new Round(
            ++roundCount,
            nowMillis + ROUND_TIMEOUT_MILLIS,
            candidateIds,
            referenceIds,
            new HashMap<>());
    boolean isConfirming = candidateIds.stream().anyMatch(id -> getHistory(id).verdictCount > 0);
    Iterator<WorkerStatus> peers = Iterables.cycle(workers).iterator();
    for (String workerId : Iterables.concat(candidateIds, referenceIds)) {
      HealthProbe.Builder probe =
          HealthProbe.newBuilder()
              .setRoundId(roundCount)
              .setCpuSampleMillis(
                  isConfirming ? CONFIRMING_CPU_SAMPLE_MILLIS : FIRST_CPU_SAMPLE_MILLIS);
      for (int count = 0;
          count < workers.size() && probe.getPeerAddressesCount() < PEER_COUNT;
          count++) {
        WorkerStatus peer = peers.next();
        if (!peer.getWorkerId().equals(workerId)) {
          probe.addPeerAddresses(peer.descriptor().getDataAddress());
        }
      }
      sender.accept(workerId, probe.build());
    }
  }

  private boolean isCandidate(WorkerStatus worker, double minDelayMillis, long nowMillis) {
    History history = getHistory(worker.getWorkerId());
    return history.verdictCount > 0
        || ((worker.isSlow() || history.isProbeRequested || history.isExclusionDeferred())
            && nowMillis >= history.nextProbeMillis)
        || (!worker.isSlow()
            && history.delayMillis >= Math.max(minDelayMillis, history.thresholdMillis));
  }

  private void finishRound(Round finished, long nowMillis) {
    List<String> delayedIds =
        finished.candidateIds().stream()
            .filter(id -> getHistory(id).delayMillis >= commonThresholdMillis / 2)
            .toList();
    finished.candidateIds().forEach(id -> judgeCandidate(finished, id, nowMillis));
    int falseAlarmCount = 0;
    for (String workerId : delayedIds) {
      History history = getHistory(workerId);
      if (history.verdictCount == 0 && !isSlow(workerId)) {
        falseAlarmCount++;
        history.thresholdMillis = 2 * Math.max(history.thresholdMillis, commonThresholdMillis);
        history.delayMillis = Math.min(history.delayMillis, history.thresholdMillis / 2);
      }
    }
    if (falseAlarmCount > 0 && falseAlarmCount == delayedIds.size()) {
      commonThresholdMillis *= Math.sqrt(2);
    }
  }

  private boolean isSlow(String workerId) {
    return registry.findStatus(workerId).filter(WorkerStatus::isSlow).isPresent();
  }

  private void judgeCandidate(Round finished, String workerId, long nowMillis) {
    History history = getHistory(workerId);
    HealthReport report = finished.reports().get(workerId);
    List<HealthReport> peerReports = finished.listPeerReports(workerId);
    boolean isSlow = isSlow(workerId);
    // The copies of an excluded worker's outputs must not readmit it.
    if (report != null && !isSlow && !peerReports.isEmpty()) {
      report = ProbedResource.discountShuffle(report, peerReports);
    }
    Optional<String> reason =
        report == null ? Optional.empty() : ProbedResource.findSlowness(report, peerReports);

    if (report == null
        || peerReports.isEmpty()
        || (isSlow ? !ProbedResource.hasRecovered(report, peerReports) : reason.isEmpty())) {
      history.resetVerdicts();
      history.nextProbeMillis = nowMillis + PROBE_INTERVALS.getDelayMillis(history.probeCount++);
      return;
    }
    if (++history.verdictCount < MIN_VERDICT_COUNT) {
      return;
    }
    if (isSlow) {
      history.resetVerdicts();
      history.probeCount = 0;
      registry.readmitWorker(workerId);
      return;
    }
    HealthReport evidence =
        nowMillis < history.deferralEndMillis
            ? ProbedResource.discountOwnLoad(report, peerReports)
            : report;
    if (ProbedResource.findSlowness(evidence, peerReports).isEmpty()) {
      history.deferExclusion(nowMillis);
    } else if (history.verdictCount >= MARGINAL_VERDICT_COUNT
        || ProbedResource.isVerySlow(evidence, peerReports)) {
      history.resetVerdicts();
      history.probeCount = 0;
      registry.excludeSlowWorker(
          workerId, reason.orElseThrow(), ProbedResource.getOutputBytesPerSecond(report));
      history.nextProbeMillis =
          nowMillis + MIN_EXCLUSION_DURATIONS.getDelayMillis(history.exclusionCount++);
    }
  }

  private History getHistory(String workerId) {
    return histories.computeIfAbsent(workerId, _ -> new History());
  }
}
