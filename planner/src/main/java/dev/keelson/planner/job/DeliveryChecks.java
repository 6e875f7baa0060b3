package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.SinkOrdering;
import dev.keelson.planner.scan.FileSelection;
import dev.keelson.planner.scan.RuntimeSelections;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.spi.Delivery;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.option.BatchOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Keeps a load from taking its key, which never expires, before its files have arrived. */
final class DeliveryChecks {
  private DeliveryChecks() {}

  static void checkKeyedLoad(List<FileSelection> selections) {
    List<Delivery> deliveries =
        selections.stream()
            .filter(selection -> !isBranchForRejects(selection, selections))
            .flatMap(selection -> selection.findDelivery().stream())
            .sorted(Comparator.comparing(Delivery::uri))
            .toList();
    for (Delivery delivery : deliveries) {
      if (delivery.unfinishedCopyUri().isPresent()) {
        throw new KeelsonException(
            ErrorCode.PATH_NOT_FOUND,
            formatMessage(
                "File %s is an unfinished copy".formatted(delivery.unfinishedCopyUri().get()),
                "wait for its upload, or delete it"));
      }
      if (delivery.isMissingFiles()) {
        throw new KeelsonException(ErrorCode.PATH_NOT_FOUND, describeMissingFiles(delivery.uri()));
      }
    }
  }

  /** Returns the root of a plan that has no rows, and fails unless {@code requirement} holds. */
  static LogicalNode createAssertion(RuntimeSelections.Requirement requirement) {
    Expression check =
        Expressions.createCall(
            BuiltInScalar.REQUIRE_TRUE,
            Expressions.BOOLEAN,
            requirement.node().getColumn(0),
            Expressions.createString(describeMissingFiles(requirement.uri())));
    LogicalNode failures =
        requirement
            .node()
            .addProject(
                List.of(Expressions.createCall(BuiltInScalar.NOT, Expressions.BOOLEAN, check)),
                requirement.node().getColumns());
    return LogicalNode.create(
        PlanNode.newBuilder().setResult(ResultNode.getDefaultInstance()), List.of(), failures);
  }

  /**
   * Makes the optimized {@code assertions} inputs of a sink, so that they run before the job's
   * commit is decided. A failed job does not take its key.
   */
  static void attachAssertions(LogicalPlan plan, List<LogicalNode> assertions) {
    Optional<LogicalNode> sink =
        plan.roots().stream().filter(root -> root.getOperator().hasSink()).findFirst();
    if (sink.isEmpty() || assertions.isEmpty()) {
      return;
    }
    LogicalNode consumer = findOrderingSort(sink.get()).orElse(sink.get());
    LogicalNode rows = consumer.getInput(0);
    List<Expression> nulls = rows.getTypes().stream().map(Expressions::createNull).toList();
    List<LogicalNode> inputs = new ArrayList<>(List.of(rows));
    assertions.forEach(assertion -> inputs.add(assertion.getInput(0).addProject(nulls)));
    consumer.setInput(0, Nodes.createUnion(inputs).setName(rows.getName()));
  }

  /** The ranges of this sort must reach {@code sink} without another exchange. */
  private static Optional<LogicalNode> findOrderingSort(LogicalNode sink) {
    LogicalNode node = sink.getInput(0);
    while (node.getOperator().hasProject()) {
      node = node.getInput(0);
    }
    return sink.getOperator().getSink().getIsOrdered() && SinkOrdering.hasUnlimitedOrder(node)
        ? Optional.of(node)
        : Optional.empty();
  }

  /** Another reference to the table must then name the upload. */
  private static boolean isBranchForRejects(
      FileSelection selection, List<FileSelection> selections) {
    return selection.selectsOnlyNullPartitions()
        && selections.stream()
            .anyMatch(other -> other.source().equals(selection.source()) && other.hasFile());
  }

  private static String describeMissingFiles(String uri) {
    return formatMessage(
        "Path %s has no data file that the query selects, or only empty ones".formatted(uri),
        "wait for the upload, or set the table option '%s' = 'ignore' if these files are optional"
            .formatted(Delivery.ON_MISSING_FILES));
  }

  private static String formatMessage(String observation, String advice) {
    return "%s, and a load with '%s' cannot be repeated once it has succeeded; %s"
        .formatted(observation, BatchOptions.LOAD_KEY, advice);
  }
}
