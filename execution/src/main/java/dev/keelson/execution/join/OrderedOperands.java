package dev.keelson.execution.join;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Projection;
import dev.keelson.execution.sort.SampleRanks;
import dev.keelson.protocol.TypeCodec;
import org.jspecify.annotations.Nullable;

/**
 * Maps one operand of a {@link JoinInequality} to integers. In each pair that satisfies it, the
 * integer of the smaller operand is at most that of the greater one. Not thread-safe.
 */
final class OrderedOperands {
  private final Projection projection;
  private final long flipMask;
  private final @Nullable SampleRanks ranks;

  /** The integer of an exempt row. Its complement is that of NULL. */
  private final long unboundedValue;

  /** What makes a strict comparison of exact integers inclusive. */
  private final long strictOffset;

  /** {@code ranks} is present for a type whose values are no 64-bit words. */
  OrderedOperands(JoinInequality inequality, int inputIndex, @Nullable SampleRanks ranks) {
    JoinInequality.Operand operand = inequality.getOperand(inputIndex);
    boolean isSmaller = inequality.isSmallerOperand(inputIndex);
    this.projection = compileOperand(operand);
    this.flipMask = ValueOrder.getFlipMask(TypeCodec.decodeType(operand.value().getType()));
    this.ranks = ranks;
    this.unboundedValue = isSmaller ? Long.MIN_VALUE : Long.MAX_VALUE;
    this.strictOffset = isSmaller && inequality.isStrict() && ranks == null ? 1 : 0;
  }

  /** The operand calls no user code, so it needs no task context, and any thread can compute it. */
  static Projection compileOperand(JoinInequality.Operand operand) {
    return new ExpressionCompiler(OrderedOperands.class.getClassLoader())
        .compileProjection(operand.listExpressions());
  }

  /** Returns null if a row fails, which may be one that the residual condition guards against. */
  long @Nullable [] tryComputeValues(RowBatch pairs) {
    RowBatch results;
    try {
      results = projection.projectRows(pairs);
    } catch (KeelsonException _) {
      return null;
    }
    Column column = results.getColumn(0);
    long[] values = ranks == null ? convertWords(column) : ranks.computeRanks(column);
    boolean[] nulls = column.getNulls();
    for (int row = 0; nulls != null && row < values.length; row++) {
      values[row] = nulls[row] ? ~unboundedValue : values[row];
    }
    if (results.getColumnCount() > 1) {
      LongColumn isExempt = (LongColumn) results.getColumn(1);
      for (int row = 0; row < values.length; row++) {
        if (isExempt.getLong(row) != 0 && !isExempt.isNull(row)) {
          values[row] = unboundedValue;
        }
      }
    }
    return values;
  }

  private long[] convertWords(Column column) {
    long[] values = new long[column.getRowCount()];
    ValueOrder.computePrefixes(column, flipMask, values);
    for (int row = 0; strictOffset > 0 && row < values.length; row++) {
      values[row] = Math.min(values[row], Long.MAX_VALUE - strictOffset) + strictOffset;
    }
    return values;
  }
}
