package dev.keelson.execution.expression;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.NullMasks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CASE. A condition or a result cannot fail for a row that does not reach it. */
final class CaseEvaluator extends Evaluator {
  /** A lookup, because the JIT compiler may turn a comparison into an unpredictable branch. */
  private static final boolean[] FLAG_VALUES = {false, true};

  /** With more branches, evaluating every condition for every row costs more than it saves. */
  private static final int MAX_DENSE_BRANCH_COUNT = 12;

  private final DataType type;
  private final List<Evaluator> arguments;

  /** One row per branch and one for the default, if all these results are constants. */
  private final @Nullable Column constantResults;

  /** Takes condition and result pairs, then the default. */
  CaseEvaluator(DataType type, List<Evaluator> arguments) {
    this.type = type;
    this.arguments = arguments;
    this.constantResults = collectConstantResults(type, arguments);
  }

  private static @Nullable Column collectConstantResults(DataType type, List<Evaluator> arguments) {
    ColumnBuilder results = ColumnBuilder.create(type.getLayout(), 0);
    for (int index = 1; index <= arguments.size(); index += 2) {
      if (!(arguments.get(Math.min(index, arguments.size() - 1)) instanceof Constant constant)) {
        return null;
      }
      results.appendRow(constant.getValue(), 0);
    }
    return results.build();
  }

  @Override
  boolean isSpeculative(Scope scope) {
    return type.getLayout() == ColumnLayout.LONG
        && arguments.size() / 2 <= MAX_DENSE_BRANCH_COUNT
        && arguments.stream().allMatch(scope::canSpeculate);
  }

  @Override
  Column computeColumn(Scope scope) {
    if (arguments.size() == 3 && type.getLayout() == ColumnLayout.LONG) {
      LongColumn condition = (LongColumn) scope.evaluate(arguments.get(0));
      if (scope.canSpeculate(arguments.get(1)) && scope.canSpeculate(arguments.get(2))) {
        if (arguments.get(2) instanceof Constant constant && constant.getValue().isNull(0)) {
          return NullMasks.maskRows(
              scope.evaluate(arguments.get(1)), condition.getValues(), scope.getArena());
        }
        return blendColumns(
            condition.getValues(),
            (LongColumn) scope.evaluate(arguments.get(1)),
            (LongColumn) scope.evaluate(arguments.get(2)),
            scope.getArena());
      }
    }
    if (hasSpeculativeConditions(scope)) {
      if (constantResults != null) {
        return constantResults.gather(
            findBranches(scope), 0, scope.getRowCount(), scope.getArena());
      }
      if (isSpeculative(scope)) {
        return blendBranches(scope);
      }
    }
    boolean hasOneBranch = arguments.size() == 3 && type.getLayout() != ColumnLayout.LONG;
    return hasOneBranch && arguments.get(2) instanceof Constant
        ? copyTrueRows(scope)
        : mergeBranches(scope);
  }

  /** Evaluates the first condition, which every row reaches, and tests the others. */
  private boolean hasSpeculativeConditions(Scope scope) {
    if (arguments.size() < 3
        || arguments.size() / 2 > MAX_DENSE_BRANCH_COUNT
        || (constantResults == null && type.getLayout() != ColumnLayout.LONG)) {
      return false;
    }
    if (!scope.canSpeculate(arguments.getFirst())) {
      // The later conditions often share its operands.
      scope.evaluate(arguments.getFirst());
    }
    for (int index = 2; index + 1 < arguments.size(); index += 2) {
      if (!scope.canSpeculate(arguments.get(index))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the index of each row's first true condition, or the number of conditions. */
  private int[] findBranches(Scope scope) {
    int rowCount = scope.getRowCount();
    int[] branches = new int[rowCount];
    for (int index = arguments.size() - 3; index >= 0; index -= 2) {
      prependBranch(arguments.get(index).evaluateCondition(scope).getValues(), branches);
    }
    return branches;
  }

  private static void prependBranch(long[] flags, int[] branches) {
    for (int rowIndex = 0; rowIndex < branches.length; rowIndex++) {
      branches[rowIndex] = (branches[rowIndex] + 1) & ((int) flags[rowIndex] - 1);
    }
  }

  private Column blendBranches(Scope scope) {
    LongColumn result = (LongColumn) scope.evaluate(arguments.getLast());
    for (int index = arguments.size() - 3; index >= 0; index -= 2) {
      result =
          blendColumns(
              arguments.get(index).evaluateCondition(scope).getValues(),
              (LongColumn) scope.evaluate(arguments.get(index + 1)),
              result,
              scope.getArena());
    }
    return result;
  }

  private Column mergeBranches(Scope scope) {
    int rowCount = scope.getRowCount();
    Selection undecided = new Selection(scope, new int[rowCount]);
    int[] branchRows = new int[rowCount];
    BranchMerger merger = new BranchMerger(type, rowCount);
    for (int index = 0; index + 1 < arguments.size() && undecided.getCount() > 0; index += 2) {
      int count =
          undecided.removeTrueRows(undecided.evaluateCondition(arguments.get(index)), branchRows);
      if (count == rowCount) {
        return scope.evaluate(arguments.get(index + 1));
      }
      if (count > 0) {
        merger.addBranch(scope, arguments.get(index + 1), branchRows, count);
      }
    }
    if (undecided.getCount() == rowCount) {
      return scope.evaluate(arguments.getLast());
    }
    if (undecided.getCount() > 0) {
      merger.addBranch(scope, arguments.getLast(), undecided.getRowIndexes(), undecided.getCount());
    }
    return merger.buildColumn();
  }

  private static LongColumn blendColumns(
      long[] flags, LongColumn ifTrue, LongColumn ifFalse, ArrayArena arena) {
    int rowCount = ifTrue.getRowCount();
    long[] trueValues = ifTrue.getValues();
    long[] falseValues = ifFalse.getValues();
    long[] values = arena.allocateLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long mask = -flags[rowIndex];
      values[rowIndex] = (trueValues[rowIndex] & mask) | (falseValues[rowIndex] & ~mask);
    }
    if (ifTrue.getNulls() == null && ifFalse.getNulls() == null) {
      return new LongColumn(rowCount, values, null);
    }
    boolean[] nulls = new boolean[rowCount];
    addNulls(ifTrue.getNulls(), flags, 0, nulls);
    addNulls(ifFalse.getNulls(), flags, 1, nulls);
    return new LongColumn(rowCount, values, nulls);
  }

  /** Copies the NULL flags of the rows whose condition is not {@code otherFlag}. */
  @SuppressWarnings("ShortCircuitBoolean") // A branch would be mispredicted.
  private static void addNulls(
      boolean @Nullable [] source, long[] flags, int otherFlag, boolean[] target) {
    for (int rowIndex = 0; source != null && rowIndex < target.length; rowIndex++) {
      target[rowIndex] |= source[rowIndex] & FLAG_VALUES[((int) flags[rowIndex] ^ otherFlag) & 1];
    }
  }

  /** One branch and a constant default, of 128 bits or bytes: visits only the branch's rows. */
  private Column copyTrueRows(Scope scope) {
    int rowCount = scope.getRowCount();
    Selection selection = new Selection(scope, new int[rowCount]);
    selection.retainTrueRows(selection.evaluateCondition(arguments.get(0)));
    if (selection.getCount() == rowCount) {
      return scope.evaluate(arguments.get(1));
    }
    BranchMerger merger = new BranchMerger(type, rowCount);
    merger.addDefault((Constant) arguments.get(2));
    merger.addBranch(scope, arguments.get(1), selection.getRowIndexes(), selection.getCount());
    return merger.buildColumn();
  }
}
