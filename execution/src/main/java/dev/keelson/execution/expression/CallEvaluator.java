package dev.keelson.execution.expression;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.memory.BatchSizes;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a kernel to its operands. If the only variable operand is dictionary-encoded, it applies
 * the kernel once per dictionary entry.
 */
final class CallEvaluator extends Evaluator {
  /** Bounds the memory of the results per entry, which is not reserved. */
  private static final int MAX_DICTIONARY_ENTRY_COUNT = 1 << 16;

  private final String functionName;
  private final Kernel kernel;
  private final Evaluator[] operands;

  /** Null for a kernel that allocates a fixed size per row. */
  private final @Nullable ExpressionMemory memory;

  /** The index of the only operand that is not constant, or -1. */
  private final int variableIndex;

  private @Nullable BytesColumn dictionary;
  private long dictionaryRowCount;
  private int resultBytesPerRow;

  /** One row per entry of {@code dictionary}, then the result for NULL. */
  private @Nullable Column entryResults;

  /** The same without the result for NULL, so that it usually has no NULL flags to gather. */
  private @Nullable Column valueResults;

  CallEvaluator(
      String functionName,
      Kernel kernel,
      List<Evaluator> operands,
      boolean isDeterministic,
      @Nullable ExpressionMemory memory) {
    this.memory = memory;
    this.functionName = functionName;
    this.kernel = kernel;
    this.operands = operands.toArray(Evaluator[]::new);
    int variableCount = 0;
    int lastVariableIndex = -1;
    for (int index = 0; index < this.operands.length; index++) {
      if (!(this.operands[index] instanceof Constant)) {
        variableCount++;
        lastVariableIndex = index;
      }
    }
    this.variableIndex = isDeterministic && variableCount == 1 ? lastVariableIndex : -1;
  }

  @Override
  boolean isSpeculative(Scope scope) {
    if (!kernel.isSpeculative()) {
      // A lookup of results per dictionary entry cannot fail either.
      return variableIndex >= 0
          && operands[variableIndex] instanceof ColumnReference
          && scope.evaluate(operands[variableIndex]) instanceof BytesColumn column
          && column.getEntryIndexes() != null
          && findEntryResults(column) != null;
    }
    return Arrays.stream(operands).allMatch(scope::canSpeculate);
  }

  @Override
  Column computeColumn(Scope scope) {
    if (variableIndex >= 0
        && scope.evaluate(operands[variableIndex]) instanceof BytesColumn column) {
      int[] entryIndexes = column.getEntryIndexes();
      Column results = entryIndexes == null ? null : findEntryResults(column);
      if (entryIndexes != null && results != null) {
        Column usedResults = column.getNulls() == null ? valueResults : results;
        return requireNonNull(usedResults)
            .gather(redirectNulls(column, entryIndexes), 0, column.getRowCount(), scope.getArena());
      }
    }
    Column[] arguments = new Column[operands.length];
    for (int index = 0; index < arguments.length; index++) {
      if (kernel.readsArgument(index)) {
        arguments[index] = scope.evaluate(operands[index]);
      }
    }
    Column result = applyKernel(arguments, scope.getRowCount(), scope.getArena());
    if (result instanceof BytesColumn bytes) {
      int byteCount = bytes.getOffsets()[bytes.getEntryCount()] - bytes.getOffsets()[0];
      scope.addComputedBytes(byteCount);
      resultBytesPerRow = byteCount / Math.max(1, bytes.getRowCount());
    }
    return result;
  }

  private Column applyKernel(Column[] arguments, int rowCount, ArrayArena arena) {
    try {
      return memory == null
          ? kernel.computeColumn(arguments, rowCount, arena)
          : memory.applyKernel(kernel, arguments, rowCount);
    } catch (ArithmeticException e) {
      throw new KeelsonException(
          ErrorCode.NUMERIC_OVERFLOW,
          "The result of %s is out of range".formatted(functionName),
          e);
    } catch (DateTimeException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT, "%s failed: %s".formatted(functionName, e.getMessage()), e);
    }
  }

  /**
   * Returns the results per entry, once as many rows as the dictionary has entries have used it.
   * That threshold at most doubles the work for a dictionary that is not used again.
   */
  @SuppressWarnings("ReferenceEquality") // The array's identity stands for its entries.
  private @Nullable Column findEntryResults(BytesColumn column) {
    if (dictionary == null
        || dictionary.getOffsets() != column.getOffsets()
        || dictionary.getEntryCount() != column.getEntryCount()) {
      dictionary = column;
      dictionaryRowCount = 0;
      entryResults = null;
    }
    dictionaryRowCount += column.getRowCount();
    if (entryResults == null
        && dictionaryRowCount > column.getEntryCount()
        && column.getEntryCount()
            <= BatchSizes.limitRowCount(MAX_DICTIONARY_ENTRY_COUNT, resultBytesPerRow)) {
      try {
        entryResults = computeEntryResults(column);
        int entryCount = column.getEntryCount();
        valueResults = entryResults.gather(IntStream.range(0, entryCount).toArray(), 0, entryCount);
      } catch (KeelsonException _) {
        // The failing entry may be unreferenced, so only evaluation per row can decide.
        dictionaryRowCount = Long.MIN_VALUE;
      }
    }
    return entryResults;
  }

  private Column computeEntryResults(BytesColumn column) {
    int entryCount = column.getEntryCount();
    int[] offsets = Arrays.copyOf(column.getOffsets(), entryCount + 2);
    offsets[entryCount + 1] = offsets[entryCount];
    boolean[] nulls = new boolean[entryCount + 1];
    nulls[entryCount] = true;
    Scope entryScope = new Scope(new RowBatch(entryCount + 1));
    Column[] arguments = new Column[operands.length];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] =
          index == variableIndex
              ? new BytesColumn(entryCount + 1, column.getData(), offsets, nulls)
              : entryScope.evaluate(operands[index]);
    }
    return applyKernel(arguments, entryCount + 1, ArrayArena.NO_REUSE);
  }

  private static int[] redirectNulls(BytesColumn column, int[] entryIndexes) {
    boolean[] nulls = column.getNulls();
    if (nulls == null) {
      return entryIndexes;
    }
    int[] result = new int[column.getRowCount()];
    for (int rowIndex = 0; rowIndex < result.length; rowIndex++) {
      result[rowIndex] = nulls[rowIndex] ? column.getEntryCount() : entryIndexes[rowIndex];
    }
    return result;
  }
}
