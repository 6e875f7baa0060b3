package dev.keelson.execution.stream.change;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import java.util.List;
import java.util.Optional;

/**
 * Computes the output of a change directly, where the general operator evaluates its body before
 * and after the change. Both store the same rows, so each change can take either path. See
 * journal/change-evaluators.md.
 */
public interface ChangeEvaluator {
  /**
   * The net change of one input.
   *
   * @param keys the distinct keys of the rows; one constant key if the input has no key columns
   */
  record Change(
      int inputIndex, RowBatch keys, List<KeyedRows> insertions, List<KeyedRows> deletions) {
    List<KeyedRows> listParts() {
      return ImmutableList.copyOf(Iterables.concat(insertions, deletions));
    }
  }

  /** Receives rows that all have one weight. */
  @FunctionalInterface
  interface Output {
    void emitRows(RowBatch rows, long weight);
  }

  /** Returns the evaluator for the body of {@code specification}, if it has one. */
  static Optional<ChangeEvaluator> findEvaluator(OperatorSpecification specification) {
    IncrementalNode node = specification.node().getStream().getIncremental();
    List<PlanNode> body = listOperators(node.getBody());
    List<PlanNode> reducer = listOperators(node.getReducer());
    if (node.hasRowExpiry() || node.hasListExpiry() || node.hasOverflow() || body.isEmpty()) {
      return Optional.empty();
    }
    if (AggregateEvaluator.canEvaluate(node, body, reducer)) {
      return Optional.of(new AggregateEvaluator(body, reducer, specification.context()));
    }
    PlanNode operator = body.getFirst();
    if (body.size() == 1 && operator.hasJoin()) {
      JoinNode join = operator.getJoin();
      return switch (join.getType()) {
        case INNER -> Optional.of(new JoinEvaluator(join, specification));
        case LEFT, FULL, SEMI, ANTI ->
            Optional.of(
                join.hasResidualCondition()
                    ? new ResidualJoinEvaluator(join, specification)
                    : new JoinEvaluator(join, specification));
        default -> Optional.empty();
      };
    }
    return body.size() == 1 && node.getIsBodyReducing() && TopRankEvaluator.canEvaluate(operator)
        ? Optional.of(
            new TopRankEvaluator(operator.getTopRank(), specification.inputTypes().getFirst()))
        : Optional.empty();
  }

  private static List<PlanNode> listOperators(ByteString body) {
    return BodyFragment.decodeBody(body).getNodesList().stream()
        .filter(node -> !node.hasExchangeRead() && !node.hasResult())
        .toList();
  }

  /** Returns whether a change of an input may need the rows that this input has stored. */
  default boolean readsChangedInput() {
    return true;
  }

  /**
   * Returns {@code batch} without some of the rows that change neither the output nor the state.
   */
  default RowBatch filterInput(RowBatch batch) {
    return batch;
  }

  /**
   * Emits the effect of {@code change}, deletions first, and stores the change.
   *
   * @param stored per input, the rows of the changed keys
   * @return false, without any effect, if the general operator must apply the change
   */
  boolean tryApplyChange(Change change, List<StoredRows> stored, Output output);

  /** Returns the size of the caches that the evaluator keeps between changes. */
  default long getCacheBytes() {
    return 0;
  }

  default void clearCaches() {}
}
