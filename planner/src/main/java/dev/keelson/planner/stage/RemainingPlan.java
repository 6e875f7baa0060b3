package dev.keelson.planner.stage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.NestedMessages;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeReadNode;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.protocol.planner.Analysis;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.protocol.planner.NodeState;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.protocol.planner.PlannerState;
import dev.keelson.protocol.planner.StageOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that no stage computes yet, and what is known about the leaves that they read. */
public final class RemainingPlan {
  private static final int STATE_VERSION = 1;

  private final List<LogicalNode> roots;
  private final Map<LogicalNode, List<PinnedSplit>> splits;
  private final Map<LogicalNode, ExchangeLayout> layouts = new HashMap<>();
  private final Map<ExchangeId, ExchangeStatistics> statistics = new HashMap<>();
  private StageOptions options;
  private Analysis.@Nullable Builder analysis;
  private int nextStageId;
  private int assumedSizeCount;

  /** Creates the plan of a job that has no stage yet. */
  public RemainingPlan(
      LogicalPlan plan, Map<LogicalNode, List<PinnedSplit>> splits, StageOptions options) {
    this.roots = new ArrayList<>(plan.roots());
    this.splits = new HashMap<>(splits);
    this.options = options;
  }

  public static RemainingPlan decodeState(
      ByteString stateBytes, Collection<ExchangeStatistics> statistics) {
    PlannerState state = parseState(stateBytes);
    List<LogicalNode> nodes = LogicalPlan.decodeNodes(state.getPlan());
    RemainingPlan plan =
        new RemainingPlan(
            new LogicalPlan(nodes.stream().filter(RemainingPlan::isRoot).toList()),
            Map.of(),
            state.getOptions());
    plan.nextStageId = state.getNextStageId();
    plan.analysis = state.hasAnalysis() ? state.getAnalysis().toBuilder() : null;
    for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
      NodeState nodeState = state.getNodes(nodeIndex);
      LogicalNode node = nodes.get(nodeIndex).setName(nodeState.getName());
      if (nodeState.hasLayout()) {
        plan.layouts.put(node, nodeState.getLayout());
      }
      plan.splits.put(node, nodeState.getSplitsList());
      if (node.getOperator().hasScan()
          && plan.getLeafRowCount(node) > plan.options.getMaxTableRowCount()) {
        plan.options =
            plan.options.toBuilder().setMaxTableRowCount(plan.getLeafRowCount(node)).build();
      }
    }
    statistics.forEach(entry -> plan.statistics.put(entry.getExchange(), entry));
    return plan;
  }

  /** Accepts a state of any version. */
  public static PlannerState decodeState(ByteString stateBytes) {
    try {
      return NestedMessages.parseMessage(PlannerState.parser(), stateBytes);
    } catch (InvalidProtocolBufferException e) {
      throw new KeelsonException(ErrorCode.CORRUPT_DATA, "The planner state is malformed", e);
    }
  }

  private static PlannerState parseState(ByteString stateBytes) {
    PlannerState state = decodeState(stateBytes);
    if (state.getVersion() != STATE_VERSION) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The planner state has version %d; expected %d"
              .formatted(state.getVersion(), STATE_VERSION));
    }
    return state;
  }

  public ByteString encodeState() {
    PlannerState.Builder state =
        PlannerState.newBuilder()
            .setVersion(STATE_VERSION)
            .setPlan(getPlan().encodeFragment())
            .setNextStageId(nextStageId)
            .setOptions(options);
    if (analysis != null) {
      state.setAnalysis(analysis);
    }
    for (LogicalNode node : getPlan().listNodes()) {
      NodeState.Builder nodeState =
          state.addNodesBuilder().setName(node.getName()).addAllSplits(getSplits(node));
      if (node.getOperator().hasExchangeRead()) {
        nodeState.setLayout(getLayout(node));
      }
    }
    return state.build().toByteString();
  }

  static boolean isRoot(LogicalNode node) {
    return node.getOperator().hasSink() || node.getOperator().hasResult();
  }

  static ExchangeId getExchangeId(LogicalNode read) {
    return read.getOperator().getExchangeRead().getExchange();
  }

  LogicalPlan getPlan() {
    return new LogicalPlan(roots);
  }

  void removeRoot(LogicalNode root) {
    roots.remove(root);
  }

  /** Makes the job return the profile of its stages instead of its result. */
  public void startAnalysis() {
    analysis = Analysis.newBuilder();
  }

  /**
   * Under EXPLAIN ANALYZE, adds profiles to {@code stages}, and after the last one their report.
   */
  List<Stage> profileStages(List<Stage> stages) {
    Analysis.Builder profiles = analysis;
    if (profiles == null) {
      return stages;
    }
    List<Stage> profiled =
        stages.stream().map(stage -> StageProfiles.addProfile(stage, profiles)).toList();
    if (roots.isEmpty()) {
      roots.add(StageProfiles.createReport(this, profiles.getProfilesList()));
      analysis = null;
    }
    return profiled;
  }

  /** Returns the exchanges that only the report of EXPLAIN ANALYZE will read. */
  Stream<ExchangeId> streamProfileExchanges() {
    return analysis == null
        ? Stream.empty()
        : analysis.getProfilesList().stream().map(Analysis.Profile::getExchange);
  }

  StageOptions getOptions() {
    return options;
  }

  int allocateStageId() {
    return nextStageId++;
  }

  /** Returns the only split of {@code node} if it has parts. */
  Optional<PinnedSplit> findDividedSplit(LogicalNode node) {
    return getSplits(node).stream().findFirst().filter(split -> split.getPartCount() > 0);
  }

  List<PinnedSplit> getSplits(LogicalNode scan) {
    return splits.getOrDefault(scan, List.of());
  }

  /** Returns whether each read of the tables below {@code root} gives the same rows. */
  boolean hasRepeatableScans(LogicalNode root) {
    return new LogicalPlan(List.of(root))
        .listNodes().stream()
            .flatMap(node -> getSplits(node).stream())
            .noneMatch(split -> split.getSplit().getIsNondeterministic());
  }

  void setSplits(LogicalNode scan, List<PinnedSplit> scanSplits) {
    splits.put(scan, scanSplits);
  }

  ExchangeLayout getLayout(LogicalNode read) {
    return Objects.requireNonNull(layouts.get(read));
  }

  void setLayout(LogicalNode read, ExchangeLayout layout) {
    layouts.put(read, layout);
  }

  boolean hasLayout(LogicalNode node, ExchangeLayout.Kind kind) {
    return layouts.containsKey(node) && getLayout(node).getKind() == kind;
  }

  /** Returns whether {@code node} reads only some partitions of its exchange. */
  boolean isPartialRead(LogicalNode node) {
    return layouts.containsKey(node) && getLayout(node).getHotPartitionsCount() > 0;
  }

  /** Returns another leaf for the exchange that {@code read} reads. */
  LogicalNode copyRead(LogicalNode read, ExchangeLayout layout) {
    return addExchange(getExchangeId(read), read.getTypes(), layout);
  }

  /** Returns a leaf that gives the whole exchange of {@code read} to every task. */
  LogicalNode createBroadcast(LogicalNode read) {
    LogicalNode broadcast = copyRead(read, getLayout(read));
    PlanNode.Builder operator = broadcast.getOperator().toBuilder();
    operator
        .getExchangeReadBuilder()
        .setIsBroadcast(true)
        .setBroadcastByteCount(getStatistics(read).getByteCount());
    broadcast.setOperator(operator);
    return broadcast;
  }

  /** Returns a leaf that reads a newly planned exchange. */
  LogicalNode addExchange(ExchangeId id, List<TypeDescriptor> types, ExchangeLayout layout) {
    LogicalNode read =
        LogicalNode.create(
            PlanNode.newBuilder().setExchangeRead(ExchangeReadNode.newBuilder().setExchange(id)),
            types);
    layouts.put(read, layout);
    assumedSizeCount += layout.getIsSizeAssumed() ? 1 : 0;
    return read;
  }

  /** Returns how many exchanges with an assumed size have been added. */
  int getAssumedSizeCount() {
    return assumedSizeCount;
  }

  /** Returns whether {@code node} reads an exchange whose size is measured, or is assumed. */
  boolean isMeasured(LogicalNode node) {
    return node.getOperator().hasExchangeRead()
        && (statistics.containsKey(getExchangeId(node)) || getLayout(node).getIsSizeAssumed());
  }

  ExchangeStatistics getStatistics(LogicalNode read) {
    return statistics.getOrDefault(
        getExchangeId(read),
        ExchangeStatistics.newBuilder()
            .setRowCount((long) getLayout(read).getEstimatedRowCount())
            .build());
  }

  /** Returns the rows that the measured leaf {@code read} takes from each partition. */
  double[] getPartitionRows(LogicalNode read) {
    ExchangeLayout layout = getLayout(read);
    double[] rows =
        divideRows(
            read, getStatistics(read).getPartitionRowCountsList(), layout.getPartitionCount());
    boolean readsHotPartitions = layout.getKind() == ExchangeLayout.Kind.HOT;
    for (int partition = 0; partition < rows.length; partition++) {
      if (layout.getHotPartitionsList().contains(partition) != readsHotPartitions) {
        rows[partition] = 0;
      }
    }
    return rows;
  }

  double[] getMapRows(LogicalNode read) {
    return divideRows(
        read, getStatistics(read).getMapRowCountsList(), getLayout(read).getMapCount());
  }

  /** Returns {@code rowCounts}, or an even division if they were not measured. */
  private double[] divideRows(LogicalNode read, List<Long> rowCounts, int count) {
    double[] rows = new double[count];
    double meanRows = (double) getStatistics(read).getRowCount() / count;
    Arrays.setAll(
        rows, index -> rowCounts.size() == count ? (double) rowCounts.get(index) : meanRows);
    return rows;
  }

  RowEstimator createEstimator() {
    return new RowEstimator(
        this::getLeafRowCount,
        leaf ->
            leaf.getOperator().hasScan()
                ? getLeafRowCount(leaf)
                : getLayout(leaf).getSourceRowCount());
  }

  double getLeafRowCount(LogicalNode leaf) {
    if (!leaf.getOperator().hasExchangeRead()) {
      return getSplits(leaf).stream().mapToDouble(PinnedSplit::getRowCount).sum();
    }
    if (isPartialRead(leaf)) {
      return Arrays.stream(getPartitionRows(leaf)).sum();
    }
    return isMeasured(leaf)
        ? (double) getStatistics(leaf).getRowCount()
        : getLayout(leaf).getEstimatedRowCount();
  }

  /** Returns the measured or declared size of a leaf, or 0 if it has none. */
  double getLeafByteCount(LogicalNode leaf) {
    return isMeasured(leaf)
        ? (double) getStatistics(leaf).getByteCount()
        : getSplits(leaf).stream().mapToDouble(PinnedSplit::getByteCount).sum();
  }
}
