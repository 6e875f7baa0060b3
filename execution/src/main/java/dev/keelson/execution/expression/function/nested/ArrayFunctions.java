package dev.keelson.execution.expression.function.nested;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.NestedColumn;
import dev.keelson.execution.expression.function.kernel.NestedKernels;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.Types;
import dev.keelson.execution.expression.function.kernel.Utf8;
import dev.keelson.execution.expression.function.text.StringFunctions;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions of arrays. Positions start at 1. */
public final class ArrayFunctions {
  private ArrayFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case ARRAY_CONTAINS ->
          NestedKernels.readNested(
              call,
              "Aa",
              (nested, arguments, row, output) ->
                  ((LongColumnBuilder) output)
                      .appendLong(
                          NestedFunctions.findEntry(nested, arguments[1], row) >= 0 ? 1 : 0));
      case ARRAY_POSITION ->
          NestedKernels.acceptNullValue(
              call,
              values ->
                  NestedKernels.readNested(
                      call,
                      "Aa",
                      (nested, _, row, output) -> writePosition(nested, values, row, output)));
      case ARRAY_POSITION_V1 ->
          NestedKernels.readNested(
              call,
              "Aa",
              (nested, arguments, row, output) -> writePosition(nested, arguments[1], row, output));
      case ARRAY_MIN -> bindExtremum(call, -1);
      case ARRAY_MAX -> bindExtremum(call, 1);
      case ARRAY_SLICE -> NestedKernels.transformNested(call, "Aii", ArrayFunctions::writeSlice);
      case ARRAY_REVERSE -> NestedKernels.transformNested(call, "A", ArrayFunctions::writeReversed);
      case SLICE -> NestedKernels.transformNested(call, "Aii", ArrayFunctions::writeCountedSlice);
      case FLATTEN ->
          call.resultType().kind() == TypeKind.ARRAY
              ? NestedKernels.transformNested(call, "A", ArrayFunctions::writeFlattened)
              : null;
      case ARRAY_SORT -> bindSort(call, false);
      case SORT_ARRAY -> bindSort(call, true);
      case ARRAY_CONCAT -> bindConcatenation(call);
      case ARRAY_ZIP -> bindZip(call);
      case ARRAY_JOIN -> bindJoin(call);
      case SPLIT, STRING_TO_ARRAY, STRING_TO_ARRAY_V1 -> bindSplit(call);
      case SEQUENCE, SEQUENCE_V1 ->
          call.bindBytes(
              "ii[i",
              NestedKernels.toRowWriter(
                  (arguments, row, output) ->
                      writeSequence(
                          arguments, row, call.function() == BuiltInScalar.SEQUENCE, output)));
      default -> null;
    };
  }

  /** An array is the concatenation of its elements' bytes. A NULL array is empty. */
  private static @Nullable Kernel bindConcatenation(CallSignature call) {
    call.checkArguments("A".repeat(call.getArgumentCount()));
    return StringFunctions.bindFunction(
        new CallSignature(
            BuiltInScalar.CONCAT,
            call.resultType(),
            call.argumentTypes(),
            call.constants(),
            call.release()));
  }

  private static void writePosition(
      NestedColumn nested, Column values, int row, ColumnBuilder output) {
    int entry = NestedFunctions.findEntry(nested, values, row);
    if (entry < 0) {
      output.appendNull();
    } else {
      ((LongColumnBuilder) output).appendLong(entry - nested.getStart(row) + 1L);
    }
  }

  /** Returns the flip mask of the elements, which must have an order. */
  private static long getFlipMask(CallSignature call, String pattern) {
    call.checkArguments(pattern);
    DataType elementType = call.getType(0).fields().getFirst().type();
    if (Types.isNested(elementType)) {
      throw call.createUnsupportedError();
    }
    return ValueOrder.getFlipMask(elementType);
  }

  private static Kernel bindExtremum(CallSignature call, int sign) {
    long flipMask = getFlipMask(call, "A");
    return NestedKernels.readNested(
        call,
        "A",
        (nested, _, row, output) -> {
          Column elements = nested.getField(0);
          int best = -1;
          for (int entry = nested.getStart(row); entry < nested.getEnd(row); entry++) {
            if (!elements.isNull(entry)
                && (best < 0
                    || Integer.signum(
                            ValueOrder.compareValues(elements, entry, elements, best, flipMask))
                        == sign)) {
              best = entry;
            }
          }
          if (best < 0) {
            output.appendNull();
          } else {
            output.appendRow(elements, best);
          }
        });
  }

  /** ARRAY_SORT puts NULL last. In SORT_ARRAY(array, isAscending), NULL is the smallest value. */
  private static Kernel bindSort(CallSignature call, boolean hasDirection) {
    String pattern = hasDirection ? "Ab" : "A";
    long flipMask = getFlipMask(call, pattern);
    return NestedKernels.transformNested(
        call,
        pattern,
        (nested, arguments, row, output) -> {
          Column elements = nested.getField(0);
          int sign = hasDirection && RowKernels.getLong(arguments[1], row) == 0 ? -1 : 1;
          IntBinaryOperator order =
              (left, right) -> {
                int nullOrder =
                    Boolean.compare(
                        elements.isNull(left) != hasDirection,
                        elements.isNull(right) != hasDirection);
                return sign
                    * (nullOrder != 0
                        ? nullOrder
                        : ValueOrder.compareValues(elements, left, elements, right, flipMask));
              };
          for (int entry : IndexSort.sortRange(nested.getStart(row), nested.getEnd(row), order)) {
            nested.writeEntry(entry, output);
          }
        });
  }

  /** Takes a start, which counts from the end if it is negative, and a length. */
  private static void writeCountedSlice(
      NestedColumn nested, Column[] arguments, int row, ByteWriter output) {
    long position = RowKernels.getLong(arguments[1], row);
    long length = RowKernels.getLong(arguments[2], row);
    if (position == 0 || length < 0) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "slice has the start %d and the length %d; expected a start other than 0, and a length of at least 0"
              .formatted(position, length));
    }
    long start = position < 0 ? nested.getLength(row) + position : position - 1;
    if (start >= 0 && start < nested.getLength(row)) {
      int first = nested.getStart(row) + (int) start;
      int count = Math.clamp(length, 0, nested.getEnd(row) - first);
      nested.writeEntries(first, first + count, output);
    }
  }

  /** An array is the concatenation of its elements' bytes. A NULL array is empty. */
  private static void writeFlattened(
      NestedColumn nested, Column[] arguments, int row, ByteWriter output) {
    Slice array = new Slice();
    for (int entry = nested.getStart(row); entry < nested.getEnd(row); entry++) {
      array.readRow(nested.getField(0), entry).writeTo(output);
    }
  }

  /** Both bounds are inclusive, and count from the end if they are negative. */
  private static void writeSlice(
      NestedColumn nested, Column[] arguments, int row, ByteWriter output) {
    int length = nested.getLength(row);
    long first = RowKernels.getLong(arguments[1], row);
    long last = RowKernels.getLong(arguments[2], row);
    int start = Math.clamp(first < 0 ? length + first : first - 1, 0, length);
    int end = Math.clamp(last < 0 ? length + last + 1 : last, 0, length);
    nested.writeEntries(nested.getStart(row) + start, nested.getStart(row) + end, output);
  }

  private static void writeReversed(
      NestedColumn nested, Column[] arguments, int row, ByteWriter output) {
    for (int entry = nested.getEnd(row) - 1; entry >= nested.getStart(row); entry--) {
      nested.writeEntry(entry, output);
    }
  }

  /** Pairs elements by position. NULL pads the shorter arrays, and a NULL array is empty. */
  private static Kernel bindZip(CallSignature call) {
    call.checkArguments("A".repeat(call.getArgumentCount()));
    ByteWriter fields = new ByteWriter(64);
    Column nullValue = RowBatches.createNullColumn(ColumnLayout.LONG, 1);
    return (arguments, rowCount) -> {
      List<NestedColumn> arrays =
          IntStream.range(0, arguments.length)
              .mapToObj(index -> NestedColumn.decodeColumn(call.getType(index), arguments[index]))
              .toList();
      NestedKernels.ComponentWriter writer =
          (_, row, output) -> {
            int length = arrays.stream().mapToInt(array -> array.getLength(row)).max().orElse(0);
            for (int index = 0; index < length; index++) {
              for (NestedColumn array : arrays) {
                boolean isPresent = index < array.getLength(row);
                NestedValues.writeComponent(
                    isPresent ? array.getField(0) : nullValue,
                    isPresent ? array.getStart(row) + index : 0,
                    fields);
              }
              NestedKernels.writeNestedComponent(fields, output);
            }
          };
      return RowKernels.writeBytesWithNulls(NestedKernels.toRowWriter(writer))
          .computeColumn(arguments, rowCount);
    };
  }

  private static Kernel bindJoin(CallSignature call) {
    call.checkArguments("As");
    DataType textArray = DataType.ofArray(DataType.VARCHAR);
    Kernel toText = CastFunctions.bindCast(call.getType(0), textArray);
    Slice slice = new Slice();
    Kernel join =
        NestedKernels.transformNested(
            CallSignature.create(call.function(), DataType.VARCHAR, textArray, DataType.VARCHAR),
            "As",
            (nested, arguments, row, output) -> {
              boolean isFirst = true;
              for (int entry = nested.getStart(row); entry < nested.getEnd(row); entry++) {
                if (!nested.getField(0).isNull(entry)) {
                  if (!isFirst) {
                    slice.readRow(arguments[1], row).writeTo(output);
                  }
                  slice.readRow(nested.getField(0), entry).writeTo(output);
                  isFirst = false;
                }
              }
            });
    return (arguments, rowCount) ->
        join.computeColumn(
            new Column[] {
              toText.computeColumn(new Column[] {arguments[0]}, rowCount), arguments[1]
            },
            rowCount);
  }

  /** The separator is a plain string. An empty one leaves the text whole. */
  private static Kernel bindSplit(CallSignature call) {
    Slice text = new Slice();
    Slice separator = new Slice();
    return call.bindBytes(
        "ss",
        NestedKernels.toRowWriter(
            (arguments, row, output) -> {
              text.readRow(arguments[0], row);
              if (text.getLength() == 0 && call.function() == BuiltInScalar.STRING_TO_ARRAY) {
                return;
              }
              separator.readRow(arguments[1], row);
              if (separator.getLength() == 1) {
                splitAtByte(text, separator.data[separator.start], output);
                return;
              }
              int start = text.start;
              int end = separator.getLength() == 0 ? -1 : text.findSlice(separator, start);
              for (; end >= 0; end = text.findSlice(separator, start)) {
                NestedValues.writeBytesComponent(text.data, start, end - start, output);
                start = end + separator.getLength();
              }
              NestedValues.writeBytesComponent(text.data, start, text.end - start, output);
            }));
  }

  /** Finds many separators at once, because a search for each ends in a mispredicted branch. */
  private static void splitAtByte(Slice text, byte separator, ByteWriter output) {
    int start = text.start;
    for (int blockStart = text.start;
        blockStart < text.end;
        blockStart += Math.min(Long.SIZE, text.end - blockStart)) {
      long matches = Utf8.matchBytes(text.data, blockStart, text.end, separator);
      for (; matches != 0; matches &= matches - 1) {
        int end = blockStart + Long.numberOfTrailingZeros(matches);
        NestedValues.writeBytesComponent(text.data, start, end - start, output);
        start = end + 1;
      }
    }
    NestedValues.writeBytesComponent(text.data, start, text.end - start, output);
  }

  /**
   * Both bounds are inclusive. If {@code isDirected}, the step must lead from the first to the
   * last.
   */
  private static void writeSequence(
      Column[] arguments, int row, boolean isDirected, ByteWriter output) {
    long first = RowKernels.getLong(arguments[0], row);
    long last = RowKernels.getLong(arguments[1], row);
    long defaultStep = isDirected && last < first ? -1 : 1;
    long step = arguments.length > 2 ? RowKernels.getLong(arguments[2], row) : defaultStep;
    if (step == 0 || (isDirected && first != last && Long.signum(step) != defaultStep)) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The step of sequence is %d; expected one that leads from %d to %d"
              .formatted(step, first, last));
    }
    long lastIndex = Math.floorDivExact(Math.subtractExact(last, first), step);
    Slice.checkResultLength(Math.clamp(lastIndex, 0, Integer.MAX_VALUE) * (long) Long.BYTES);
    for (long index = 0; index <= lastIndex; index++) {
      NestedValues.writeLongComponent(first + index * step, output);
    }
  }
}
