package dev.keelson.master.scheduler;

import dev.keelson.execution.hash.BoundsSampler;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.ExchangeSize;
import dev.keelson.protocol.control.PartitionHistogram;
import dev.keelson.protocol.control.StageTotals;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.ValueBounds;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The sizes and run times of one stage, in memory proportional to maps plus partitions. */
final class StageStatistics {
  private static final class Exchange {
    final int position;
    final int partitionCount;
    long rowCount;
    long byteCount;
    ValueBounds valueBounds = ValueBounds.getDefaultInstance();
    // Approximate: reruns count twice, and the histograms of lost workers are missing.
    long[] histogram = new long[0];
    long histogramRowCount;

    Exchange(int position, int partitionCount) {
      this.position = position;
      this.partitionCount = partitionCount;
    }

    long estimateRowCount(int partition) {
      return Math.round(histogram[partition] * ((double) rowCount / histogramRowCount));
    }
  }

  private final int stageId;
  private final Map<Integer, Exchange> exchangesByNodeIndex = new LinkedHashMap<>();
  private int finishedTaskCount;
  private int recomputedTaskCount;
  private long firstRunMicros;
  private long recomputationMicros;
  private long maxRunMicros;
  private int fetchCount;
  private long fetchMicros;
  private long fetchRequestCount;
  private long fetchBytes;
  private long minFetchMicros = Long.MAX_VALUE;
  private long spilledBytes;
  private long sinkRowCount;
  private long startMillis = Attempt.NEVER;
  private long endMillis;
  private StageTotals loggedTotals = StageTotals.getDefaultInstance();

  StageStatistics(Stage stage) {
    stageId = stage.getStageId();
    List<PlanNode> nodes = stage.getFragment().getNodesList();
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).hasExchangeWrite()) {
        int partitionCount = nodes.get(index).getExchangeWrite().getPartitionCount();
        exchangesByNodeIndex.put(index, new Exchange(exchangesByNodeIndex.size(), partitionCount));
      }
    }
  }

  void recordAssignment(long nowMillis) {
    if (startMillis == Attempt.NEVER) {
      startMillis = nowMillis;
    }
  }

  /** Records a task's first result, and returns its row count per exchange. */
  long[] recordFirstResult(AttemptResult result, long nowMillis) {
    long[] rowCounts = new long[exchangesByNodeIndex.size()];
    for (ExchangeSize size : result.getExchangesList()) {
      Exchange exchange = getExchange(size.getNodeIndex());
      exchange.rowCount += size.getRowCount();
      exchange.byteCount += size.getByteCount();
      exchange.valueBounds = BoundsSampler.mergeBounds(exchange.valueBounds, size.getValueBounds());
      rowCounts[exchange.position] = size.getRowCount();
    }
    finishedTaskCount++;
    firstRunMicros += result.getRunTimeMicros();
    maxRunMicros = Math.max(maxRunMicros, result.getRunTimeMicros());
    spilledBytes += result.getSpilledBytes();
    // The result of a copy has no fetch time.
    if (result.getFetchTimeMicros() > 0) {
      fetchCount++;
      fetchRequestCount += result.getFetchRequestCount();
      fetchBytes += result.getFetchByteCount();
      fetchMicros += result.getFetchTimeMicros();
      minFetchMicros = Math.min(minFetchMicros, result.getFetchTimeMicros());
    }
    endMillis = nowMillis;
    return rowCounts;
  }

  void recordSinkRows(AttemptResult result) {
    result.getSinkOutputsList().forEach(output -> sinkRowCount += output.getChangedRowCount());
    result.getResultOutputsList().forEach(output -> sinkRowCount += output.getRowCount());
  }

  void recordRecomputation(AttemptResult result) {
    recomputedTaskCount++;
    recomputationMicros += result.getRunTimeMicros();
  }

  /** Counts all tasks that the previous generation ran as recomputed. */
  void recordDiscardedGeneration(StageStatistics previous) {
    recomputedTaskCount += previous.finishedTaskCount + previous.recomputedTaskCount;
    recomputationMicros += previous.firstRunMicros + previous.recomputationMicros;
  }

  void addHistogram(PartitionHistogram histogram) {
    Exchange exchange = getExchange(histogram.getNodeIndex());
    if (exchange.histogram.length == 0) {
      exchange.histogram = new long[exchange.partitionCount];
    }
    for (int partition = 0; partition < histogram.getRowCountsCount(); partition++) {
      exchange.histogram[partition] += histogram.getRowCounts(partition);
      exchange.histogramRowCount += histogram.getRowCounts(partition);
    }
  }

  List<ExchangeStatistics> listExchangeStatistics(ScheduledTask[] tasks) {
    List<ExchangeStatistics> result = new ArrayList<>();
    exchangesByNodeIndex.forEach(
        (nodeIndex, exchange) -> {
          ExchangeStatistics.Builder builder =
              ExchangeStatistics.newBuilder()
                  .setExchange(ExchangeId.newBuilder().setStageId(stageId).setNodeIndex(nodeIndex))
                  .setRowCount(exchange.rowCount)
                  .setValueBounds(exchange.valueBounds)
                  .setByteCount(exchange.byteCount);
          if (exchange.partitionCount == 1) {
            for (ScheduledTask task : tasks) {
              builder.addMapRowCounts(getRowCount(task, exchange));
            }
          }
          if (exchange.histogramRowCount > 0) {
            for (int partition = 0; partition < exchange.partitionCount; partition++) {
              builder.addPartitionRowCounts(exchange.estimateRowCount(partition));
            }
          }
          result.add(builder.build());
        });
    return result;
  }

  int getExchangeCount() {
    return exchangesByNodeIndex.size();
  }

  int getFinishedTaskCount() {
    return finishedTaskCount;
  }

  double getFirstRunSeconds() {
    return firstRunMicros / 1e6;
  }

  /** Returns how long a task waited for its input, which it fetched together with other tasks. */
  double getMeanFetchSeconds() {
    return fetchMicros / 1e6 / Math.max(1, fetchCount);
  }

  /** Returns the shortest such wait, which approximates that of a task that fetches alone. */
  double getMinFetchSeconds() {
    return fetchCount == 0 ? 0 : minFetchMicros / 1e6;
  }

  /** Returns the requests that a task's worker sent during that wait. */
  double getMeanFetchRequestCount() {
    return (double) fetchRequestCount / Math.max(1, fetchCount);
  }

  double getMeanFetchBytes() {
    return (double) fetchBytes / Math.max(1, fetchCount);
  }

  long getByteCount(ExchangeId exchange) {
    return getExchange(exchange.getNodeIndex()).byteCount;
  }

  long getRowCount(ExchangeId exchange) {
    return getExchange(exchange.getNodeIndex()).rowCount;
  }

  int getPartitionCount(ExchangeId exchange) {
    return getExchange(exchange.getNodeIndex()).partitionCount;
  }

  double getRecomputationSeconds() {
    return recomputationMicros / 1e6;
  }

  long getByteCount() {
    return exchangesByNodeIndex.values().stream().mapToLong(exchange -> exchange.byteCount).sum();
  }

  void setLoggedTotals(StageTotals totals) {
    loggedTotals = totals;
  }

  /**
   * Returns the totals of the results that this leader has, or the logged ones if they cover more
   * tasks.
   */
  StageTotals getTotals() {
    if (loggedTotals.getFinishedTaskCount() > finishedTaskCount) {
      return loggedTotals;
    }
    return StageTotals.newBuilder()
        .setFinishedTaskCount(finishedTaskCount)
        .setFirstRunMicros(firstRunMicros)
        .setMaxRunMicros(maxRunMicros)
        .setOutputRowCount(
            sinkRowCount
                + exchangesByNodeIndex.values().stream()
                    .mapToLong(exchange -> exchange.rowCount)
                    .sum())
        .setOutputBytes(getByteCount())
        .setSpilledBytes(spilledBytes)
        .build();
  }

  JobProgress.StageProgress createProgress(
      ScheduledStage stage, boolean hasFinished, DoubleSummaryStatistics runningSeconds) {
    StageTotals totals = getTotals();
    double seconds = totals.getFirstRunMicros() / 1e6 + runningSeconds.getSum();
    return new JobProgress.StageProgress(
        stageId,
        stage.definition,
        stage.producerIds,
        stage.tasks.length,
        hasFinished ? stage.tasks.length : totals.getFinishedTaskCount(),
        stage.attemptCount,
        recomputedTaskCount,
        seconds + getRecomputationSeconds(),
        seconds / Math.max(1, totals.getFinishedTaskCount() + runningSeconds.getCount()),
        Math.max(totals.getMaxRunMicros() / 1e6, runningSeconds.getMax()),
        totals.getOutputRowCount(),
        totals.getOutputBytes(),
        totals.getSpilledBytes(),
        stage.hasHadCheckpoint,
        Math.max(0, startMillis - stage.job.startMillis) / 1e3,
        Math.max(0, endMillis - stage.job.startMillis) / 1e3,
        hasFinished && totals.getFinishedTaskCount() < stage.tasks.length);
  }

  private static long getRowCount(ScheduledTask task, Exchange exchange) {
    return task.exchangeRowCounts == null ? 0 : task.exchangeRowCounts[exchange.position];
  }

  private Exchange getExchange(int nodeIndex) {
    return Objects.requireNonNull(exchangesByNodeIndex.get(nodeIndex));
  }
}
