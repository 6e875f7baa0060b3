package dev.keelson.planner.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.MessageLite;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.NodeAnalysis;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanNode;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;

/**
 * Computes the digests in the operator ids of 6661d097 and earlier, which cover the serialized
 * operator and the derivation of its input columns. They are the only description of the state of a
 * job whose plan is lost, so they must stay as those releases computed them.
 */
public final class OperatorDigests extends NodeAnalysis<OperatorDigests.Signature> {
  private static final int DIGEST_LENGTH = 16;

  /**
   * Digests of a relation's rows and of each of its columns.
   *
   * @param isDerivedFromState whether the rows may be retracted by an upstream operator
   */
  record Signature(String rows, List<String> columns, boolean isDerivedFromState) {
    /** Returns the text that the digests of consumers cover. Stored operator ids depend on it. */
    String formatForDigest() {
      return "Signature[rows=%s, columns=%s, isDerivedFromState=%s]"
          .formatted(rows, columns, isDerivedFromState);
    }
  }

  private final Predicate<LogicalNode> isUnbounded;

  public OperatorDigests(Predicate<LogicalNode> isUnbounded) {
    this.isUnbounded = isUnbounded;
  }

  public static boolean hasDigest(String operatorId) {
    return operatorId.matches(".*-\\p{XDigit}{16}(-\\d+)?");
  }

  /** Returns the digest of an operator that maintains or holds {@code node}. */
  public String computeOperatorDigest(LogicalNode node) {
    Signature signature = getResult(node);
    return computeDigest(signature.rows() + signature.columns());
  }

  @Override
  protected Signature computeResult(LogicalNode node) {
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
          false);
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
          input.isDerivedFromState());
    }
    List<LogicalNode> boundedInputs =
        node.getInputs().stream().filter(input -> !isUnbounded.test(input)).toList();
    boolean hasStatefulInput =
        node.getInputs().stream()
            .anyMatch(input -> isUnbounded.test(input) && getResult(input).isDerivedFromState());
    StringBuilder description =
        new StringBuilder(formatMessage(node.getOperator()))
            .append(inputs.stream().map(Signature::formatForDigest).toList());

    if (hasStatefulInput) {
      // A deletion must meet the same bounded rows as its insertion did, so their filters must
      // stay.
      for (LogicalNode bounded : new LogicalPlan(boundedInputs).listNodes()) {
        PlanNode operator = bounded.getOperator();
        if (operator.getProject().hasCondition()) {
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
        hasStatefulInput || !isStateless);
  }

  private static String describeExpression(Expression expression, Signature input) {
    return expression.hasColumnIndex()
        ? input.columns().get(expression.getColumnIndex())
        : computeDigest(
            formatMessage(
                Expressions.substituteColumns(
                    expression, column -> Expressions.createString(input.columns().get(column)))));
  }

  private static String formatMessage(MessageLite message) {
    return HexFormat.of().formatHex(message.toByteArray());
  }

  private static String computeDigest(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, DIGEST_LENGTH);
  }
}
