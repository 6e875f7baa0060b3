package dev.keelson.planner.stream;

import com.google.protobuf.ByteString;
import dev.keelson.execution.stream.RelationKinds;
import dev.keelson.execution.stream.RelationKinds.Kind;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.stream.Derivation.Term;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Derives the {@link StateDescription} of a physical stream plan of any release. */
public final class StateDescriber {
  private final StreamPlan plan;
  private final RelationKinds kinds;
  private final List<List<Derivation>> derivationsByStage = new ArrayList<>();
  private final Map<String, List<String>> filtersByOperatorId = new HashMap<>();
  private final Map<String, String> tableNamesByDigest = new HashMap<>();
  private final Set<String> retractionTableNames = new TreeSet<>();

  /** The tables that decide which rows reach a keyed sink. */
  private final Set<String> filteringTableNames = new TreeSet<>();

  private final StateDescription.Builder description = StateDescription.newBuilder();

  private StateDescriber(StreamPlan plan) {
    this.plan = plan;
    this.kinds = new RelationKinds(plan);
  }

  public static StateDescription describePlan(StreamPlan plan) {
    return new StateDescriber(plan).describeStages();
  }

  private StateDescription describeStages() {
    for (Stage stage : plan.getStagesList()) {
      List<Derivation> derivations = new ArrayList<>();
      for (PlanNode node : stage.getFragment().getNodesList()) {
        derivations.add(
            describeNode(
                stage.getStageId(),
                node,
                node.getInputNodesList().stream().map(derivations::get).toList()));
      }
      derivationsByStage.add(derivations);
    }
    for (Stage stage : plan.getStagesList()) {
      for (int nodeIndex = 0; nodeIndex < stage.getFragment().getNodesCount(); nodeIndex++) {
        if (stage.getFragment().getNodes(nodeIndex).hasScan()) {
          addScan(stage, nodeIndex);
        }
      }
    }
    return description
        .addAllRetractionTableNames(retractionTableNames)
        .addAllFilteringTableNames(filteringTableNames)
        .addAllVerifiedTableNames(plan.getSettings().getVerifiedTableNamesList())
        .addAllStartPositions(plan.getSettings().getStartPositionsList())
        .build();
  }

  private Derivation describeNode(int stageId, PlanNode node, List<Derivation> inputs) {
    return switch (node.getKindCase()) {
      case EXCHANGE_READ -> {
        ExchangeId exchange = node.getExchangeRead().getExchange();
        yield derivationsByStage.get(exchange.getStageId()).get(exchange.getNodeIndex());
      }
      case SCAN -> {
        Derivation table =
            Derivation.createForTable(node.getScan().getTable(), node.getScan().getColumnsList());
        tableNamesByDigest.put(table.rows().digest(), node.getScan().getTable().getName());
        yield table;
      }
      case JOIN ->
          describeJoin(
              node.getJoin(), inputs, kinds.listInputKinds(stageId, node).contains(Kind.CHANGING));
      case AGGREGATE ->
          kinds.listInputKinds(stageId, node).contains(Kind.BOUNDED)
                  && node.getAggregate().getStep() == AggregateNode.Step.SINGLE
              ? describeBoundedAggregate(node.getAggregate(), inputs.getFirst())
              : describeBatchNode(node, inputs);
      case STREAM -> describeStreamNode(node, inputs);
      case SINK -> {
        if (plan.getStages(stageId)
            .getFragment()
            .getNodes(node.getInputNodes(0))
            .getStream()
            .hasMiniBatch()) {
          addKeyedSink(node.getSink(), inputs.getFirst());
        }
        yield inputs.getFirst();
      }
      default -> describeBatchNode(node, inputs);
    };
  }

  private Derivation describeStreamNode(PlanNode node, List<Derivation> inputs) {
    return switch (node.getStream().getKindCase()) {
      case SOURCE -> {
        SourceNode source = node.getStream().getSource();
        if (source.hasTimeColumn()) {
          description.putTimeColumns(source.getSourceId(), source.getTable().getWatermarkColumn());
        }
        yield Derivation.createForTable(source.getTable(), source.getColumnsList());
      }
      case DISTINCT, INCREMENTAL, FINALIZE -> addOperator(node.getStream(), inputs);
      case MINI_BATCH -> inputs.getFirst();
      case DEAD_LETTER, KIND_NOT_SET -> describeBatchNode(node, inputs);
    };
  }

  private Derivation describeBatchNode(PlanNode node, List<Derivation> inputs) {
    if (node.hasExchangeWrite() || node.hasResult()) {
      return inputs.getFirst();
    }
    if (node.hasProject()) {
      return inputs.getFirst().applyProjection(node.getProject());
    }
    if (node.hasJoin()) {
      return describeJoin(node.getJoin(), inputs, false);
    }
    Term rows =
        Term.createTerm(
            OperatorIds.formatMessage(node.toBuilder().clearInputNodes().build()),
            inputs.stream().map(Derivation::combineTerms).toList());
    List<Term> columns = new ArrayList<>();
    for (int column : Nodes.listRange(0, node.getOutputTypesCount())) {
      if (node.hasUnion()) {
        columns.add(
            Term.createTerm(
                "union", inputs.stream().map(input -> input.columns().get(column)).toList()));
      } else {
        columns.add(Term.createTerm("column " + column, List.of(rows)));
      }
    }
    return Derivation.combineInputs(rows, columns, inputs);
  }

  private Derivation describeJoin(JoinNode join, List<Derivation> inputs, boolean isProbeChanging) {
    Derivation probe = inputs.getFirst();
    Derivation build = inputs.getLast();
    List<Term> operands = new ArrayList<>(List.of(probe.rows(), build.rows()));
    join.getProbeKeyColumnsList().forEach(column -> operands.add(probe.columns().get(column)));
    join.getBuildKeyColumnsList().forEach(column -> operands.add(build.columns().get(column)));
    operands.add(
        Derivation.describeExpression(
            join.getResidualCondition(), Nodes.concatenate(probe.columns(), build.columns())));
    for (StateDescription.Origin table : build.origins()) {
      if (probe.isDerivedFromState()) {
        operands.add(
            new Term(
                table.getFiltersList().toString(),
                isProbeChanging
                    ? Set.of(Objects.requireNonNull(tableNamesByDigest.get(table.getDigest())))
                    : Set.of()));
      }
    }
    Term matches =
        Term.createTerm("%s %s".formatted(join.getType(), join.getNullsMatchList()), operands);
    List<Term> columns =
        Nodes.concatenate(
            probe.columns(),
            build.columns().stream()
                .map(column -> Term.createTerm("match", List.of(matches, column)))
                .toList());
    // A left join emits every probe row, whatever rows the table has.
    boolean keepsProbeRows =
        join.getType() == JoinNode.Type.LEFT || join.getType() == JoinNode.Type.SINGLE;
    Term rows = keepsProbeRows ? new Term(matches.digest(), probe.rows().tableNames()) : matches;
    return Derivation.combineInputs(
            rows, join.getOutputColumnsList().stream().map(columns::get).toList(), inputs)
        .addJoinedTables(matches.tableNames())
        .addConditions(
            keepsProbeRows || !probe.isDerivedFromState()
                ? List.of()
                : listJoinConditions(join, probe, build));
  }

  /** The digests do not depend on the columns that the join only passes to its output. */
  private static List<String> listJoinConditions(
      JoinNode join, Derivation probe, Derivation build) {
    List<Term> operands = new ArrayList<>(List.of(build.rows()));
    join.getProbeKeyColumnsList().forEach(column -> operands.add(probe.columns().get(column)));
    join.getBuildKeyColumnsList().forEach(column -> operands.add(build.columns().get(column)));
    List<String> conditions = new ArrayList<>();
    conditions.add(
        Term.createTerm(join.getType().name() + join.getNullsMatchList(), operands).digest());
    if (join.hasResidualCondition()) {
      for (Expression conjunct :
          Nodes.listConjuncts(
              ProjectNode.newBuilder().setCondition(join.getResidualCondition()).build())) {
        conditions.add(
            Derivation.describeExpression(
                    conjunct, Nodes.concatenate(probe.columns(), build.columns()))
                .digest());
      }
    }
    build.origins().forEach(table -> conditions.addAll(table.getFiltersList()));
    // Below an anti join, a limit or an aggregation, the removal of a filter can remove rows too.
    boolean isMonotonic =
        (join.getType() == JoinNode.Type.INNER || join.getType() == JoinNode.Type.SEMI)
            && build.origins().stream()
                .allMatch(table -> table.getDigest().equals(build.rows().digest()));
    return isMonotonic ? conditions : List.of(OperatorIds.computeDigest(conditions.toString()));
  }

  /** The rows and columns do not depend on the other calls, which an edit may add or remove. */
  private static Derivation describeBoundedAggregate(AggregateNode aggregate, Derivation input) {
    List<Term> keys = aggregate.getKeyColumnsList().stream().map(input.columns()::get).toList();
    Term rows = Term.createTerm("groups", Nodes.concatenate(List.of(input.rows()), keys));
    List<Term> columns = new ArrayList<>(keys);
    for (AggregateCall call : aggregate.getCallsList()) {
      List<Term> operands = new ArrayList<>(List.of(rows));
      call.getArgumentColumnsList().forEach(column -> operands.add(input.columns().get(column)));
      call.getOrderList().forEach(key -> operands.add(input.columns().get(key.getColumnIndex())));
      if (call.hasFilterColumn()) {
        operands.add(input.columns().get(call.getFilterColumn()));
      }
      AggregateCall.Builder function = call.toBuilder().clearArgumentColumns().clearFilterColumn();
      function.getOrderBuilderList().forEach(SortKey.Builder::clearColumnIndex);
      columns.add(Term.createTerm(OperatorIds.formatMessage(function.build()), operands));
    }
    return Derivation.combineInputs(rows, columns, List.of(input));
  }

  private Derivation addOperator(StreamNode node, List<Derivation> inputs) {
    List<Term> operands = new ArrayList<>(inputs.stream().map(Derivation::combineTerms).toList());
    IncrementalNode incremental = node.getIncremental();
    Derivation output = describeBody(incremental.getBody(), inputs);
    operands.add(output.rows());
    operands.add(describeBody(incremental.getReducer(), inputs).combineTerms());
    IncrementalNode layout =
        IncrementalNode.newBuilder()
            .addAllInputs(incremental.getInputsList())
            .setIsBodyReducing(incremental.getIsBodyReducing())
            .build();
    String digest =
        Term.createTerm(
                "%s %s %s"
                    .formatted(
                        node.getKindCase(),
                        OperatorIds.formatMessage(layout),
                        incremental.hasOverflow()),
                operands)
            .digest();
    StateDescription.Operator.Builder operator =
        description.addOperatorsBuilder().setOperatorId(node.getOperatorId()).setDigest(digest);
    Set<String> filters = new TreeSet<>();
    for (Derivation input : inputs) {
      retractionTableNames.addAll(input.joinedTableNames());
      for (StateDescription.Origin origin : input.origins()) {
        operator.addOrigins(origin);
        filters.addAll(
            filtersByOperatorId.getOrDefault(origin.getOperatorId(), origin.getFiltersList()));
      }
    }
    filtersByOperatorId.put(node.getOperatorId(), List.copyOf(filters));
    operator.addAllFilters(filters);
    List<Term> columns = new ArrayList<>();
    output
        .columns()
        .forEach(column -> columns.add(Term.createTerm(digest + column.digest(), List.of())));
    if (incremental.getIsOutputChanging()) {
      columns.add(Term.createTerm("weight", List.of()));
    }
    return new Derivation(
        new Term(digest, Set.of()),
        columns,
        List.of(
            StateDescription.Origin.newBuilder()
                .setDigest(digest)
                .setOperatorId(node.getOperatorId())
                .build()),
        true,
        Set.of(),
        Set.of());
  }

  /** An absent body emits its input. */
  private Derivation describeBody(ByteString body, List<Derivation> inputs) {
    List<Derivation> derivations = new ArrayList<>();
    for (PlanNode node : Bodies.decodeBody(body).getNodesList()) {
      if (node.hasExchangeRead()) {
        Derivation input = inputs.get(node.getExchangeRead().getExchange().getNodeIndex());
        derivations.add(
            new Derivation(input.rows(), input.columns(), List.of(), true, Set.of(), Set.of()));
      } else {
        derivations.add(
            describeBatchNode(
                node, node.getInputNodesList().stream().map(derivations::get).toList()));
      }
    }
    return derivations.isEmpty() ? inputs.getFirst() : derivations.getLast();
  }

  /** A deletion must reach the sink, and name the key that its insertion had. */
  private void addKeyedSink(SinkNode sink, Derivation input) {
    TableDefinition table = sink.getSink().getTable();
    List<String> names = table.getColumnsList().stream().map(FieldDescriptor::getName).toList();
    Term key =
        Term.createTerm(
            "key",
            table.getPrimaryKeyList().stream()
                .map(name -> input.columns().get(names.indexOf(name)))
                .toList());
    description.putSinkKeyDigests(sink.getSinkIndex(), key.digest());
    description.putSinkConditions(
        sink.getSinkIndex(),
        StateDescription.Conditions.newBuilder()
            .addAllDigests(new TreeSet<>(input.conditions()))
            .build());
    retractionTableNames.addAll(key.tableNames());
    filteringTableNames.addAll(input.rows().tableNames());
  }

  private void addScan(Stage stage, int nodeIndex) {
    String tableName = stage.getFragment().getNodes(nodeIndex).getScan().getTable().getName();
    Derivation table = derivationsByStage.get(stage.getStageId()).get(nodeIndex);
    StateDescription.Scan.Builder scan =
        description
            .addScansBuilder()
            .setTableName(tableName)
            .setDigest(table.combineTerms().digest())
            .setStageId(stage.getStageId())
            .setNodeIndex(nodeIndex)
            .setFilterDigest(
                stage.getFragment().getNodesList().stream()
                    .filter(
                        consumer ->
                            consumer.getProject().hasCondition()
                                && consumer.getInputNodes(0) == nodeIndex)
                    .map(
                        consumer ->
                            Derivation.describeExpression(
                                    consumer.getProject().getCondition(), table.columns())
                                .digest())
                    .collect(Collectors.joining()));
    if (filteringTableNames.contains(tableName)
        || retractionTableNames.contains(tableName)
        || plan.getSettings().getRetainedTableNamesList().contains(tableName)) {
      scan.setIsRetained(true).addAllSplits(listSplits(stage, nodeIndex));
    }
  }

  /** Returns the splits of a scan, without their node index. */
  public static List<ScanSplit> listSplits(Stage stage, int nodeIndex) {
    return stage.getTasks(0).getSplitsList().stream()
        .filter(split -> split.getNodeIndex() == nodeIndex)
        .map(split -> split.toBuilder().clearNodeIndex().build())
        .toList();
  }
}
