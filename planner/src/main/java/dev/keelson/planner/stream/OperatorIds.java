package dev.keelson.planner.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.MessageLite;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanNode;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Names stateful operators by the operator and the derivation of its input columns, without input
 * filters and table options. A resume relies on these names only if it has no {@code
 * StateDescription} of its predecessor, so the digests must stay as the earlier releases computed
 * them.
 */
final class OperatorIds extends NodeAnalysis<OperatorIds.Signature> {
  private static final int DIGEST_LENGTH = 16;

  /**
   * Digests of a relation's rows and of each of its columns.
   *
   * @param isDerivedFromState whether the rows may be retracted by an upstream operator
   * @param joinedTableNames the bounded tables that such rows were joined with
   */
  record Signature(
      String rows, List<String> columns, boolean isDerivedFromState, Set<String> joinedTableNames) {
    /** Returns the text that the digests of consumers cover. Stored operator ids depend on it. */
    String formatForDigest() {
      return "Signature[rows=%s, columns=%s, isDerivedFromState=%s]"
          .formatted(rows, columns, isDerivedFromState);
    }
  }

  private final Sources sources;
  private final Map<String, Integer> useCounts = new HashMap<>();

  private final Set<String> retainedTableNames = new TreeSet<>();

  OperatorIds(Sources sources) {
    this.sources = sources;
  }

  /** Returns an id, unique in the plan, for an operator that maintains or holds {@code node}. */
  String createId(String kind, LogicalNode node) {
    Signature signature = getResult(node);
    retainedTableNames.addAll(signature.joinedTableNames());
    String id = kind + "-" + computeDigest(signature.rows() + signature.columns());
    int useCount = useCounts.merge(id, 1, Integer::sum);
    return useCount == 1 ? id : id + "-" + useCount;
  }

  /** Returns the bounded tables whose rows the state of the operators depends on. */
  Set<String> getRetainedTableNames() {
    return retainedTableNames;
  }

  @Override
  Signature computeResult(LogicalNode node) {
    List<Signature> inputs = node.getInputs().stream().map(this::getResult).toList();
    if (node.getKind() == PlanNode.KindCase.SCAN) {
      ScanNode scan = node.getOperator().getScan();
      String table = scan.getTable().getName();
      return new Signature(
          table,
          scan.getColumnsList().stream()
              .map(
                  column ->
                      computeDigest(table + formatMessage(scan.getTable().getColumns(column))))
              .toList(),
          false,
          Set.of());
    }
    if (node.getKind() == PlanNode.KindCase.PROJECT) {
      ProjectNode project = node.getOperator().getProject();
      Signature input = inputs.getFirst();
      return new Signature(
          input.isDerivedFromState() && project.hasCondition()
              ? computeDigest(input.rows() + describeExpression(project.getCondition(), input))
              : input.rows(),
          project.getProjectionsList().stream()
              .map(output -> describeExpression(output, input))
              .toList(),
          input.isDerivedFromState(),
          input.joinedTableNames());
    }
    List<LogicalNode> boundedInputs =
        node.getInputs().stream().filter(input -> !sources.isUnbounded(input)).toList();
    boolean hasStatefulInput =
        node.getInputs().stream()
            .anyMatch(input -> sources.isUnbounded(input) && getResult(input).isDerivedFromState());
    StringBuilder description =
        new StringBuilder(formatMessage(node.getOperator()))
            .append(inputs.stream().map(Signature::formatForDigest).toList());
    Set<String> joinedTableNames = new TreeSet<>();
    inputs.forEach(input -> joinedTableNames.addAll(input.joinedTableNames()));
    if (hasStatefulInput) {
      // A deletion must meet the same bounded rows as its insertion did, so their filters must
      // stay.
      for (LogicalNode bounded : new LogicalPlan(boundedInputs).listNodes()) {
        PlanNode operator = bounded.getOperator();
        if (operator.hasScan()) {
          joinedTableNames.add(operator.getScan().getTable().getName());
        } else if (operator.getProject().hasCondition()) {
          description.append(
              describeExpression(
                  operator.getProject().getCondition(), getResult(bounded.getInput(0))));
        }
      }
    }
    String rows = computeDigest(description.toString());
    boolean isStateless =
        node.getKind() == PlanNode.KindCase.UNION
            || node.getKind() == PlanNode.KindCase.EXPAND
            || node.getKind() == PlanNode.KindCase.UNNEST
            || !boundedInputs.isEmpty();
    return new Signature(
        rows,
        Nodes.listRange(0, node.getColumnCount()).stream().map(column -> rows + column).toList(),
        hasStatefulInput || !isStateless,
        joinedTableNames);
  }

  private static String describeExpression(Expression expression, Signature input) {
    return expression.hasColumnIndex()
        ? input.columns().get(expression.getColumnIndex())
        : computeDigest(
            formatMessage(
                Expressions.substituteColumns(
                    expression, column -> Expressions.createString(input.columns().get(column)))));
  }

  static String formatMessage(MessageLite message) {
    return HexFormat.of().formatHex(message.toByteArray());
  }

  static String computeDigest(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, DIGEST_LENGTH);
  }
}
