package dev.keelson.planner.expression;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionProperty;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlInOperator;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the growth of a query through the constructs that repeat an operand: {@code CASE x}, IN
 * lists, BETWEEN, and nested rows in a comparison. Their nesting is exponential in every later
 * pass. It also bounds the depth, because a stack overflow inside a static initializer makes that
 * class unusable.
 */
public final class ExpansionLimit {
  private static final int BASE_CALL_LIMIT = 50_000;

  /**
   * Above the operators that one expression may have, and far below what a planner's stack holds.
   */
  private static final int MAX_DEPTH = 21_000;

  /** Allows a long IN list, whose expansion is linear. */
  private static final int CALL_LIMIT_PER_LEAF = 4;

  /** The number of calls in an expression after expansion, and whether one of them is random. */
  private record Summary(long callCount, boolean isRandom) {}

  /** The parser makes the operand of {@code CASE x} a shared child of each condition. */
  private final IdentityHashMap<SqlNode, Summary> summaries = new IdentityHashMap<>();

  private long repeatedCallCount;
  private long callLimit = BASE_CALL_LIMIT;

  private ExpansionLimit() {}

  /** Must precede every other traversal of {@code query}. */
  public static void checkQuery(SqlNode query) {
    new ExpansionLimit().summarizeNode(query, 0);
  }

  private Summary summarizeNode(@Nullable SqlNode node, int depth) {
    if (depth > MAX_DEPTH) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The query is nested too deeply; expected at most %d levels of operators"
              .formatted(MAX_DEPTH));
    }
    List<? extends @Nullable SqlNode> children =
        node instanceof SqlCall call
            ? call.getOperandList()
            : node instanceof SqlNodeList list ? list.getList() : null;
    if (node == null || children == null) {
      callLimit += CALL_LIMIT_PER_LEAF;
      return new Summary(0, false);
    }
    Summary shared = summaries.get(node);
    if (shared != null) {
      checkRepeatable(node, shared);
      addRepeatedCalls(node, shared.callCount());
      return shared;
    }
    long callCount = 1;
    long addedCallCount = 0;
    boolean isRandom =
        node instanceof SqlCall call
            && BuiltInScalar.getBySqlName(call.getOperator().getName())
                .hasProperty(FunctionProperty.NONDETERMINISTIC);
    for (int index = 0; index < children.size(); index++) {
      Summary child = summarizeNode(children.get(index), depth + 1);
      int useCount = node instanceof SqlCall call ? countUses(call, index) : 1;
      // The standard defines BETWEEN as two comparisons, each of which evaluates the operand.
      if (useCount > 1 && children.getLast() instanceof SqlNodeList) {
        checkRepeatable(node, child);
      }
      addedCallCount += (useCount - 1) * child.callCount();
      callCount += useCount * child.callCount();
      isRandom |= child.isRandom();
    }
    addRepeatedCalls(node, addedCallCount);
    Summary summary = new Summary(callCount, isRandom);
    // The parser shares one empty list among unrelated clauses.
    if (node instanceof SqlCall) {
      summaries.put(node, summary);
    }
    return summary;
  }

  private static int countUses(SqlCall call, int operandIndex) {
    if (call.getOperator() instanceof SqlBetweenOperator between) {
      return (operandIndex == 0 ? 2 : 1)
          * (between.flag == SqlBetweenOperator.Flag.SYMMETRIC ? 2 : 1);
    }
    if (call.getOperator() instanceof SqlInOperator
        && call.operand(1) instanceof SqlNodeList candidates) {
      if (candidates.size() != 1 || !(call.getOperator() instanceof SqlQuantifyOperator)) {
        return operandIndex == 0 ? Math.max(1, candidates.size()) : 1;
      }
      if (candidates.getFirst() instanceof SqlCall array
          && array.getKind() == SqlKind.ARRAY_VALUE_CONSTRUCTOR) {
        return operandIndex == 0 ? Math.max(1, array.operandCount()) : 1;
      }
      // Any other array is tested for NULL and then searched.
      return operandIndex == 0 ? 1 : 2;
    }
    return call.getKind() == SqlKind.ROW && call.operand(operandIndex).getKind() == SqlKind.ROW
        ? 3
        : 1;
  }

  private static void checkRepeatable(SqlNode node, Summary operand) {
    if (operand.isRandom()) {
      throw Signatures.createError(
          node.getParserPosition(),
          "The operand of CASE or IN is random; compute it in a subquery, so that it has one value");
    }
  }

  private void addRepeatedCalls(SqlNode node, long callCount) {
    repeatedCallCount += callCount;
    if (repeatedCallCount > callLimit) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "CASE, IN and BETWEEN repeat %d calls in their operands, the last in %s; expected at most %d"
              .formatted(repeatedCallCount, node.getKind(), callLimit));
    }
  }
}
