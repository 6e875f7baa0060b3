package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import org.jspecify.annotations.Nullable;

/** Operations on the NULL flags of columns. */
public final class Nulls {
  private Nulls() {}

  /** Returns the rows in which any argument is NULL. The result may be an argument's own array. */
  public static boolean @Nullable [] mergeNulls(Column[] arguments, int rowCount) {
    boolean[] result = null;
    for (Column argument : arguments) {
      // An argument that the kernel has bound is absent.
      boolean[] nulls = argument == null ? null : argument.getNulls();
      if (nulls != null) {
        result = result == null ? nulls : computeUnion(result, nulls, rowCount);
      }
    }
    return result;
  }

  /** Creates a column after setting its NULL rows to zero. */
  public static LongColumn createMaskedColumn(
      int rowCount, long[] values, boolean @Nullable [] nulls) {
    clearNullRows(rowCount, values, nulls);
    return new LongColumn(rowCount, values, nulls);
  }

  public static void clearNullRows(int rowCount, long[] values, boolean @Nullable [] nulls) {
    if (nulls != null) {
      BitPacking.setFlaggedValues(nulls, rowCount, values, 0);
    }
  }

  public static boolean isNull(boolean @Nullable [] nulls, int rowIndex) {
    return nulls != null && nulls[rowIndex];
  }

  @SuppressWarnings("ShortCircuitBoolean") // A branch would prevent vectorization.
  private static boolean[] computeUnion(boolean[] left, boolean[] right, int rowCount) {
    boolean[] result = new boolean[rowCount];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = left[rowIndex] | right[rowIndex];
    }
    return result;
  }
}
