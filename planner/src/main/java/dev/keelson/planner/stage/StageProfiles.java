package dev.keelson.planner.stage;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.PlanPrinter;
import dev.keelson.protocol.plan.ExchangeId;
import dev.keelson.protocol.plan.ExchangeWriteNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProfileNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.protocol.planner.Analysis;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans EXPLAIN ANALYZE. Each task stores its operators' row counts and times in an exchange, and a
 * last query adds them up.
 */
public final class StageProfiles {
  public static final List<Field> RESULT_COLUMNS =
      List.of(
          new Field("stage", DataType.BIGINT),
          new Field("tasks", DataType.BIGINT),
          new Field("rows", DataType.BIGINT),
          new Field("milliseconds", DataType.BIGINT),
          new Field("operator", DataType.VARCHAR));

  /** The columns of a {@link ProfileNode}. */
  private static final List<TypeDescriptor> PROFILE_TYPES =
      List.of(
          Expressions.BIGINT,
          Expressions.BIGINT,
          Expressions.VARCHAR,
          Expressions.BIGINT,
          Expressions.BIGINT);

  private static final long NANOS_PER_MILLISECOND = 1_000_000;

  private StageProfiles() {}

  /** Returns {@code stage} with a profile, which it records in {@code analysis}, and no result. */
  static Stage addProfile(Stage stage, Analysis.Builder analysis) {
    Fragment.Builder fragment = stage.getFragment().toBuilder();
    ProfileNode.Builder profile =
        ProfileNode.newBuilder()
            .setStageId(stage.getStageId())
            .addAllLabels(
                PlanPrinter.printPlan(
                    new LogicalPlan(LogicalPlan.decodeNodes(stage.getFragment()))));
    for (PlanNode.Builder node : fragment.getNodesBuilderList()) {
      if (node.hasResult()) {
        node.setProject(ProjectNode.getDefaultInstance());
      }
    }
    int profileIndex = fragment.getNodesCount();
    fragment.addNodesBuilder().setProfile(profile).addAllOutputTypes(PROFILE_TYPES);
    fragment
        .addNodesBuilder()
        .addInputNodes(profileIndex)
        .setExchangeWrite(ExchangeWriteNode.newBuilder().setPartitionCount(1));
    analysis
        .addProfilesBuilder()
        .setMapCount(stage.getTasksCount())
        .setExchange(
            ExchangeId.newBuilder().setStageId(stage.getStageId()).setNodeIndex(profileIndex + 1));
    return stage.toBuilder().setFragment(fragment).build();
  }

  /** Returns the root that gives the client a row per operator of each profiled stage. */
  static LogicalNode createReport(RemainingPlan plan, List<Analysis.Profile> profiles) {
    List<LogicalNode> reads = new ArrayList<>();
    for (Analysis.Profile profile : profiles) {
      ExchangeLayout layout =
          ExchangeLayout.newBuilder().setMapCount(profile.getMapCount()).build();
      reads.add(plan.addExchange(profile.getExchange(), PROFILE_TYPES, layout));
    }
    LogicalNode rows = Nodes.createUnion(reads);
    LogicalNode totals =
        Nodes.createAggregate(
            rows,
            List.of(0, 1, 2),
            List.of(
                Nodes.createAggregateCall(BuiltInAggregate.COUNT, Expressions.BIGINT, List.of()),
                Nodes.createAggregateCall(
                    BuiltInAggregate.SUM, Expressions.BIGINT, List.of(rows.getColumn(3))),
                Nodes.createAggregateCall(
                    BuiltInAggregate.SUM, Expressions.BIGINT, List.of(rows.getColumn(4)))));
    SortNode.Builder order =
        SortNode.newBuilder().addKeys(Nodes.createSortKey(0)).addKeys(Nodes.createSortKey(1));
    LogicalNode sorted =
        LogicalNode.create(PlanNode.newBuilder().setSort(order), totals.getTypes(), totals);
    Expression milliseconds =
        Expressions.createCall(
            BuiltInScalar.DIVIDE,
            Expressions.BIGINT,
            sorted.getColumn(5),
            Expressions.createLiteral(NANOS_PER_MILLISECOND, Expressions.BIGINT));
    return LogicalNode.create(
        PlanNode.newBuilder().setResult(ResultNode.getDefaultInstance()),
        List.of(),
        sorted.addProject(
            List.of(
                sorted.getColumn(0),
                sorted.getColumn(3),
                sorted.getColumn(4),
                milliseconds,
                sorted.getColumn(2))));
  }
}
