package dev.keelson.execution.fragment;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.aggregation.AggregateOperator;
import dev.keelson.execution.expression.ExpandOperator;
import dev.keelson.execution.expression.ProjectOperator;
import dev.keelson.execution.expression.UnnestOperator;
import dev.keelson.execution.expression.ValuesOperator;
import dev.keelson.execution.fingerprint.FingerprintEncodeOperator;
import dev.keelson.execution.fingerprint.FingerprintFilterOperator;
import dev.keelson.execution.fingerprint.FingerprintMergeOperator;
import dev.keelson.execution.fingerprint.SubtractOperator;
import dev.keelson.execution.join.JoinOperator;
import dev.keelson.execution.join.SharedJoinBuilds;
import dev.keelson.execution.join.page.PageDecoder;
import dev.keelson.execution.join.page.PageEncoder;
import dev.keelson.execution.join.page.PageFormat;
import dev.keelson.execution.sort.HeadOperator;
import dev.keelson.execution.sort.RangeIndexOperator;
import dev.keelson.execution.sort.SortOperator;
import dev.keelson.execution.sort.TopRankOperator;
import dev.keelson.execution.window.WindowOperator;
import dev.keelson.execution.window.WindowRangeOperator;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Instantiates the relational operators of {@code operator.proto}. */
final class BuiltInOperators {
  private BuiltInOperators() {}

  /** Returns whether {@code node} is instantiated here, and not by the task's own factory. */
  static boolean isBuiltIn(PlanNode node) {
    return switch (node.getKindCase()) {
      case SCAN, EXCHANGE_READ, EXCHANGE_WRITE, SINK, RESULT, STREAM -> false;
      default -> true;
    };
  }

  static Operator createOperator(
      OperatorSpecification specification, int taskIndex, @Nullable SharedJoinBuilds sharedBuilds) {
    PlanNode node = specification.node();
    List<List<DataType>> inputTypes = specification.inputTypes();
    OperatorContext context = specification.context();
    BatchConsumer output = specification.output();
    return switch (node.getKindCase()) {
      case VALUES -> new ValuesOperator(node.getValues(), specification.outputTypes(), output);
      case PROJECT -> new ProjectOperator(node.getProject(), context, output);
      case EXPAND -> new ExpandOperator(node.getExpand(), context, output);
      case AGGREGATE ->
          AggregateOperator.create(node.getAggregate(), inputTypes.getFirst(), context, output);
      case JOIN -> new JoinOperator(specification, sharedBuilds);
      case PAGE_ENCODE ->
          new PageEncoder(new PageFormat(node.getPageEncode(), inputTypes.getFirst()), output);
      case PAGE_DECODE ->
          new PageDecoder(
              new PageFormat(node.getPageDecode(), specification.outputTypes()), output);
      case UNNEST -> new UnnestOperator(node.getUnnest(), inputTypes.getFirst(), context, output);
      case SORT -> new SortOperator(node.getSort(), inputTypes.getFirst(), context, output);
      case WINDOW -> new WindowOperator(node.getWindow(), inputTypes.getFirst(), context, output);
      case TOP_RANK ->
          new TopRankOperator(node.getTopRank(), inputTypes.getFirst(), context, output);
      case RANGE_INDEX ->
          node.getRangeIndex().hasWindowContext()
              ? new WindowRangeOperator(
                  node.getRangeIndex(), inputTypes.getFirst(), context, output)
              : new RangeIndexOperator(
                  node.getRangeIndex(), inputTypes.getFirst(), context, output);
      case FINGERPRINT_ENCODE ->
          new FingerprintEncodeOperator(node.getFingerprintEncode(), taskIndex, context, output);
      case FINGERPRINT_MERGE ->
          new FingerprintMergeOperator(node.getFingerprintMerge(), context, output);
      case FINGERPRINT_FILTER ->
          new FingerprintFilterOperator(node.getFingerprintFilter(), context, output);
      case SUBTRACT ->
          new SubtractOperator(node.getSubtract(), inputTypes.getFirst(), context, output);
      case HEAD -> new HeadOperator(node.getHead(), taskIndex, output);
      case UNION -> (_, batch) -> output.addBatch(batch);

      default ->
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED,
              "Node %d has the unknown kind %s"
                  .formatted(specification.nodeIndex(), node.getKindCase()));
    };
  }
}
