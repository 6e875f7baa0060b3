package dev.keelson.execution.expression.function;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.protocol.plan.Expression;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Computes a whole expression in one generated loop, which needs no intermediate columns. A loop
 * costs a class and its JIT compilation, so it is generated only once the JVM has evaluated the
 * expression for many rows, and is then shared by all tasks. Thread-safe.
 */
public final class FusedExpression {
  private static final int MAX_CALL_COUNT = 32;
  private static final int MAX_CACHED_COUNT = 4096;
  private static final Map<Expression, Optional<FusedExpression>> CACHE = new ConcurrentHashMap<>();

  private record CompiledLoop(LoopProgram.Loop loop, boolean hasNulls) {}

  private final Expression expression;
  private final List<Integer> columnIndexes;
  private final AtomicLong evaluatedRowCount = new AtomicLong();

  /** By the set of inputs that have NULL flags. */
  private final Map<Long, CompiledLoop> loops = new ConcurrentHashMap<>();

  private FusedExpression(Expression expression, List<Integer> columnIndexes) {
    this.expression = expression;
    this.columnIndexes = columnIndexes;
  }

  /** Returns nothing if {@code expression}, which is valid, is a single call or needs a kernel. */
  public static Optional<FusedExpression> findFused(Expression expression) {
    if (CACHE.size() > MAX_CACHED_COUNT) {
      CACHE.clear();
    }
    return CACHE.computeIfAbsent(expression, FusedExpression::createFused);
  }

  private static Optional<FusedExpression> createFused(Expression expression) {
    Set<Integer> columns = new LinkedHashSet<>();
    int callCount = countCalls(expression, columns);
    if (callCount < 2 || callCount > MAX_CALL_COUNT || columns.size() > Long.SIZE) {
      return Optional.empty();
    }
    List<Integer> columnIndexes = List.copyOf(columns);
    try {
      new LoopTranslator(new LoopProgram(columns.size()), columnIndexes, 0)
          .translateExpression(expression);
      return Optional.of(new FusedExpression(expression, columnIndexes));
    } catch (LoopTranslator.UntranslatableException _) {
      return Optional.empty();
    }
  }

  private static int countCalls(Expression expression, Set<Integer> columns) {
    if (expression.hasColumnIndex()) {
      columns.add(expression.getColumnIndex());
    }
    int count = expression.hasCall() ? 1 : 0;
    for (Expression argument : expression.getCall().getArgumentsList()) {
      count += countCalls(argument, columns);
    }
    return count;
  }

  /** Returns the input columns that {@link #computeColumn} takes. */
  public List<Integer> getColumnIndexes() {
    return columnIndexes;
  }

  /** Counts {@code rowCount} rows, and returns whether there have been {@code minRowCount}. */
  public boolean countRows(int rowCount, long minRowCount) {
    return evaluatedRowCount.get() >= minRowCount
        || evaluatedRowCount.addAndGet(rowCount) >= minRowCount;
  }

  /** Returns null if a row fails or needs a kernel, as a result that is not finite does. */
  public @Nullable Column computeColumn(Column[] inputs, int rowCount) {
    long[][] inputValues = new long[inputs.length][];
    boolean[] @Nullable [] inputNulls = new boolean[inputs.length][];
    long nullableInputs = 0;
    for (int index = 0; index < inputs.length; index++) {
      inputValues[index] = ((LongColumn) inputs[index]).getValues();
      inputNulls[index] = inputs[index].getNulls();
      nullableInputs |= inputNulls[index] == null ? 0 : 1L << index;
    }
    CompiledLoop compiled = loops.computeIfAbsent(nullableInputs, this::generateLoop);
    long[] values = new long[rowCount];
    boolean[] nulls = compiled.hasNulls() ? new boolean[rowCount] : null;
    return compiled.loop().computeRows(inputValues, inputNulls, values, nulls) == 0
        ? new LongColumn(rowCount, values, nulls)
        : null;
  }

  private CompiledLoop generateLoop(long nullableInputs) {
    LoopProgram program = new LoopProgram(columnIndexes.size());
    try {
      LoopTranslator.Value result =
          new LoopTranslator(program, columnIndexes, nullableInputs)
              .translateExpression(expression);
      return new CompiledLoop(
          program.generateLoop(result.bits(), result.isNull(), result.error()),
          result.isNull() != LoopProgram.ZERO);
    } catch (LoopTranslator.UntranslatableException e) {
      throw new IllegalStateException("The expression was translated before", e);
    }
  }
}
