package dev.keelson.execution.expression.function.comparison;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.ShortBytes;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.NullMasks;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.execution.expression.function.kernel.Nulls;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.SpeculativeKernel;
import dev.keelson.execution.expression.function.kernel.Types;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Comparisons, NULL tests, NOT, IN, LEAST and GREATEST. */
public final class ComparisonFunctions {
  private ComparisonFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case EQUAL -> bindComparison(call, Comparison.EQUAL);
      case NOT_EQUAL -> bindComparison(call, Comparison.NOT_EQUAL);
      case LESS -> bindComparison(call, Comparison.LESS);
      case LESS_OR_EQUAL -> bindComparison(call, Comparison.LESS_OR_EQUAL);
      case GREATER -> bindComparison(call, Comparison.GREATER);
      case GREATER_OR_EQUAL -> bindComparison(call, Comparison.GREATER_OR_EQUAL);
      case IS_DISTINCT_FROM -> bindIsDistinctFrom(call);
      case REQUIRE_NOT_NULL -> bindNullCheck(call);
      case REQUIRE_TRUE -> bindConditionCheck(call);
      case IS_NULL -> bindNullTest(call, 0);
      case IS_NOT_NULL -> bindNullTest(call, 1);
      case NOT -> (SpeculativeKernel) ComparisonFunctions::negateBooleans;
      case NULLIF -> bindNullIf(call);
      case OVERLAPS -> new OverlapsKernel(call);
      case REQUIRE_MAX_LENGTH -> bindLengthCheck(call);
      case RAISE_UNSUPPORTED ->
          RowKernels.writeRows(
              DataType.BOOLEAN,
              (arguments, rowIndex, _) -> {
                throw new KeelsonException(
                    ErrorCode.UNSUPPORTED, ((BytesColumn) arguments[0]).getString(rowIndex));
              });
      case IN -> new InKernel(call);
      case LEAST -> bindExtremum(call, false);
      case GREATEST -> bindExtremum(call, true);
      default -> null;
    };
  }

  /** Checks that all arguments have the same representation, and returns the first type. */
  static DataType getCommonType(CallSignature call) {
    DataType first = call.getType(0);
    for (DataType type : call.argumentTypes()) {
      boolean isSameFamily =
          type.kind() == first.kind()
              || (Types.isExactNumeric(type) && Types.isExactNumeric(first))
              || (type.isFloatingPoint() && first.isFloatingPoint());
      if (!isSameFamily || type.scale() != first.scale() || type.getLayout() != first.getLayout()) {
        throw call.createUnsupportedError();
      }
    }
    return first;
  }

  private static Kernel bindComparison(CallSignature call, Comparison comparison) {
    call.checkArguments("aa");
    DataType type = getCommonType(call);
    long flipMask = ValueOrder.getFlipMask(type);
    if (Types.isNested(type)
        && comparison != Comparison.EQUAL
        && comparison != Comparison.NOT_EQUAL) {
      throw call.createUnsupportedError();
    }
    if (type.getLayout() != ColumnLayout.LONG) {
      return (ArenaKernel)
          (arguments, rowCount, arena) -> compareRows(arguments, rowCount, comparison, arena);
    }
    if (call.findConstant(1) instanceof LongColumn constant) {
      return RangeKernel.create(0, comparison, constant.getLong(0), flipMask);
    }
    if (call.findConstant(0) instanceof LongColumn constant) {
      return RangeKernel.create(1, comparison.swapOperands(), constant.getLong(0), flipMask);
    }
    return (SpeculativeKernel)
        (arguments, rowCount, arena) ->
            compareLongs(arguments, rowCount, comparison, flipMask, arena);
  }

  private static Column compareLongs(
      Column[] arguments, int rowCount, Comparison comparison, long flipMask, ArrayArena arena) {
    long[] left = ((LongColumn) arguments[0]).getValues();
    long[] right = ((LongColumn) arguments[1]).getValues();
    long ifLess = comparison.getResult(-1);
    long ifEqual = comparison.getResult(0);
    long[] values = arena.allocateLongs(rowCount);
    if (ifLess == comparison.getResult(1)) {
      testUnequal(left, right, ifEqual, rowCount, values);
    } else if (ifLess != ifEqual) {
      testLess(left, right, flipMask, ifEqual, rowCount, values);
    } else {
      testLess(/* first= */ right, /* second= */ left, flipMask, ifEqual, rowCount, values);
    }
    return Nulls.createMaskedColumn(rowCount, values, Nulls.mergeNulls(arguments, rowCount));
  }

  private static void testUnequal(
      long[] left, long[] right, long inversion, int rowCount, long[] values) {
    for (int row = 0; row < rowCount; row++) {
      long difference = left[row] ^ right[row];
      values[row] = ((difference | -difference) >>> 63) ^ inversion;
    }
  }

  private static void testLess(
      long[] first, long[] second, long flipMask, long inversion, int rowCount, long[] values) {
    if (flipMask == 0) {
      for (int row = 0; row < rowCount; row++) {
        values[row] = LongArrays.testLess(first[row], second[row]) ^ inversion;
      }
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      values[row] =
          LongArrays.testLess(
                  ValueOrder.toOrderedLong(first[row], flipMask),
                  ValueOrder.toOrderedLong(second[row], flipMask))
              ^ inversion;
    }
  }

  /** Returns {@code arguments} as 64-bit columns, or null unless they are decimals that fit. */
  private static Column @Nullable [] narrowDecimals(Column[] arguments) {
    Column[] result = new Column[arguments.length];
    for (int index = 0; index < result.length; index++) {
      Column argument = arguments[index];
      long[] values = argument instanceof Int128Column ? Decimals.narrowColumn(argument) : null;
      if (values == null) {
        return null;
      }
      result[index] = new LongColumn(argument.getRowCount(), values, argument.getNulls());
    }
    return result;
  }

  private static Column compareRows(
      Column[] arguments, int rowCount, Comparison comparison, ArrayArena arena) {
    Column[] narrowArguments = narrowDecimals(arguments);
    if (narrowArguments != null) {
      return compareLongs(narrowArguments, rowCount, comparison, 0, arena);
    }
    long[] values = arena.allocateLongs(rowCount);
    if (arguments[0] instanceof BytesColumn left
        && (comparison == Comparison.EQUAL || comparison == Comparison.NOT_EQUAL)) {
      BytesColumn right = (BytesColumn) arguments[1];
      long ifEqual = comparison.getResult(0);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        boolean isEqual =
            ShortBytes.isEqual(
                left.getData(),
                left.getStart(rowIndex),
                left.getEnd(rowIndex),
                right.getData(),
                right.getStart(rowIndex),
                right.getEnd(rowIndex));
        values[rowIndex] = isEqual ? ifEqual : 1 - ifEqual;
      }
    } else {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        values[rowIndex] =
            comparison.getResult(
                ValueOrder.compareValues(arguments[0], rowIndex, arguments[1], rowIndex, 0));
      }
    }
    return Nulls.createMaskedColumn(rowCount, values, Nulls.mergeNulls(arguments, rowCount));
  }

  /**
   * Compares a column with a constant. Every comparison is a test for membership in the range
   * {@code [low, high]} or in its complement.
   */
  private record RangeKernel(int columnIndex, long low, long high, long ifInside, long flipMask)
      implements SpeculativeKernel {
    static RangeKernel create(
        int columnIndex, Comparison comparison, long constant, long flipMask) {
      long bound = ValueOrder.toOrderedLong(constant, flipMask);
      long ifEqual = comparison.getResult(0);
      long low = comparison.getResult(-1) == ifEqual ? Long.MIN_VALUE : bound;
      long high = comparison.getResult(1) == ifEqual ? Long.MAX_VALUE : bound;
      return new RangeKernel(columnIndex, low, high, ifEqual, flipMask);
    }

    @Override
    public boolean readsArgument(int argumentIndex) {
      return argumentIndex == columnIndex;
    }

    @Override
    public Column computeColumn(Column[] arguments, int rowCount, ArrayArena arena) {
      LongColumn column = (LongColumn) arguments[columnIndex];
      long[] input = column.getValues();
      long[] values = arena.allocateLongs(rowCount);
      // Adding MIN_VALUE to both sides turns the unsigned comparison into a signed one.
      long shift = Long.MIN_VALUE - low;
      long limit = high + shift;
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        long value = ValueOrder.toOrderedLong(input[rowIndex], flipMask);
        values[rowIndex] = LongArrays.testLess(limit, value + shift) ^ ifInside;
      }
      return Nulls.createMaskedColumn(rowCount, values, column.getNulls());
    }
  }

  private static Kernel bindIsDistinctFrom(CallSignature call) {
    call.checkArguments("aa");
    getCommonType(call);
    return RowKernels.computeLongsWithNulls(
        (arguments, rowIndex) ->
            arguments[0].isNull(rowIndex) != arguments[1].isNull(rowIndex)
                    || ValueOrder.compareValues(arguments[0], rowIndex, arguments[1], rowIndex, 0)
                        != 0
                ? 1
                : 0);
  }

  private static SpeculativeKernel bindNullTest(CallSignature call, long ifNotNull) {
    call.checkArguments("a");
    return (arguments, rowCount, arena) -> {
      boolean[] nulls = arguments[0].getNulls();
      long[] values = arena.allocateLongs(rowCount);
      Arrays.fill(values, 0, rowCount, ifNotNull);
      if (nulls != null) {
        BitPacking.setFlaggedValues(nulls, rowCount, values, ifNotNull ^ 1);
      }
      return new LongColumn(rowCount, values, null);
    };
  }

  private static Column negateBooleans(Column[] arguments, int rowCount, ArrayArena arena) {
    long[] input = ((LongColumn) arguments[0]).getValues();
    long[] values = arena.allocateLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values[rowIndex] = input[rowIndex] ^ 1;
    }
    return Nulls.createMaskedColumn(rowCount, values, arguments[0].getNulls());
  }

  /** LEAST and GREATEST ignore NULL arguments, as in PostgreSQL. */
  private static Kernel bindExtremum(CallSignature call, boolean isGreatest) {
    DataType type = getCommonType(call);
    if (Types.isNested(type)) {
      throw call.createUnsupportedError();
    }
    long flipMask = ValueOrder.getFlipMask(type);
    return (ArenaKernel)
        (arguments, rowCount, arena) -> {
          if (Nulls.mergeNulls(arguments, rowCount) == null) {
            if (type.getLayout() == ColumnLayout.LONG) {
              return computeLongExtremum(arguments, rowCount, isGreatest, flipMask, arena);
            }
            Column[] narrowArguments = narrowDecimals(arguments);
            if (narrowArguments != null) {
              LongColumn result =
                  computeLongExtremum(narrowArguments, rowCount, isGreatest, 0, arena);
              return Int128Column.widenValues(rowCount, result.getValues(), null, arena);
            }
          }
          ColumnBuilder builder = ColumnBuilder.create(type.getLayout(), rowCount);
          for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            Column best = arguments[0];
            for (int index = 1; index < arguments.length; index++) {
              Column candidate = arguments[index];
              int order = ValueOrder.compareValues(candidate, rowIndex, best, rowIndex, flipMask);
              if (!candidate.isNull(rowIndex)
                  && (best.isNull(rowIndex) || (order > 0) == isGreatest)) {
                best = candidate;
              }
            }
            builder.appendRow(best, rowIndex);
          }
          return builder.build();
        };
  }

  private static LongColumn computeLongExtremum(
      Column[] arguments, int rowCount, boolean isGreatest, long flipMask, ArrayArena arena) {
    long[] best = ((LongColumn) arguments[0]).getValues();
    long ifLess = isGreatest ? 0 : 1;
    for (int index = 1; index < arguments.length; index++) {
      long[] candidates = ((LongColumn) arguments[index]).getValues();
      long[] values = arena.allocateLongs(rowCount);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        long first = best[rowIndex];
        long second = candidates[rowIndex];
        long isLess =
            LongArrays.testLess(
                ValueOrder.toOrderedLong(first, flipMask),
                ValueOrder.toOrderedLong(second, flipMask));
        values[rowIndex] = first ^ ((first ^ second) & -(isLess ^ ifLess));
      }
      best = values;
    }
    return new LongColumn(rowCount, best, null);
  }

  /** Binds a condition on a value and its column's name, which is true or fails. */
  private static Kernel bindNullCheck(CallSignature call) {
    String columnName = call.getConstantString(1);
    return RowKernels.computeLongsWithNulls(
        (arguments, row) -> {
          if (arguments[0].isNull(row)) {
            throw new KeelsonException(
                ErrorCode.INVALID_ARGUMENT,
                "Column %s is declared NOT NULL, but the query gives NULL".formatted(columnName));
          }
          return 1;
        });
  }

  private static Kernel bindConditionCheck(CallSignature call) {
    String message = call.getConstantString(1);
    return RowKernels.computeLongsWithNulls(
        (arguments, row) -> {
          if (arguments[0].isNull(row) || ((LongColumn) arguments[0]).getLong(row) == 0) {
            throw new KeelsonException(ErrorCode.ROW_REJECTED, message);
          }
          return 1;
        });
  }

  private static Kernel bindNullIf(CallSignature call) {
    call.checkArguments("aa");
    ColumnLayout layout = getCommonType(call).getLayout();
    return (ArenaKernel)
        (arguments, rowCount, arena) -> {
          Column equalities =
              layout == ColumnLayout.LONG
                  ? compareLongs(arguments, rowCount, Comparison.EQUAL, 0, arena)
                  : compareRows(arguments, rowCount, Comparison.EQUAL, arena);
          long[] isKept = ((LongColumn) equalities).getValues();
          for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            isKept[rowIndex] ^= 1;
          }
          return NullMasks.maskRows(arguments[0], isKept, arena);
        };
  }

  /** Binds a condition on a string, a length and a column's name, which is true or fails. */
  private static Kernel bindLengthCheck(CallSignature call) {
    String columnName = call.getConstantString(2);
    boolean isBinary = call.getKind(0) == TypeKind.VARBINARY;
    Slice value = new Slice();
    return RowKernels.computeLongsWithNulls(
        (arguments, row) -> {
          long maxLength = RowKernels.getLong(arguments[1], row);
          if (!arguments[0].isNull(row)
              && value.readRow(arguments[0], row).getLength() > maxLength) {
            int length = isBinary ? value.getLength() : value.countCodePoints();
            if (length > maxLength) {
              throw new KeelsonException(
                  ErrorCode.INVALID_ARGUMENT,
                  "Column %s is declared with length %d, but the query gives a value of length %d"
                      .formatted(columnName, maxLength, length));
            }
          }
          return 1;
        });
  }
}
