package dev.keelson.execution.expression.function.nested;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.MapEntries;
import dev.keelson.execution.expression.function.kernel.NestedColumn;
import dev.keelson.execution.expression.function.kernel.NestedKernels;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import org.jspecify.annotations.Nullable;

/** The constructors of ARRAY, MAP and ROW, access to their components, and the MAP functions. */
public final class NestedFunctions {
  private NestedFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case ARRAY, ROW ->
          RowKernels.writeBytesWithNulls(
              NestedKernels.toRowWriter(NestedFunctions::writeArguments));
      case MAP ->
          RowKernels.writeBytesWithNulls(NestedKernels.toRowWriter(NestedFunctions::writeMap));
      case FIELD -> bindField(call);
      case ITEM, ELEMENT_AT ->
          call.getKind(0) == TypeKind.MAP ? bindMapValue(call) : bindElement(call);
      case CARDINALITY -> bindCardinality(call);
      case MAP_CONTAINS_KEY ->
          NestedKernels.readNested(
              call,
              "Ma",
              (nested, arguments, row, output) ->
                  ((LongColumnBuilder) output)
                      .appendLong(findEntry(nested, arguments[1], row) >= 0 ? 1 : 0));
      case ORDER_KEY -> new OrderKeyKernel(call.getType(0));
      case MAX_BY_KEY -> OrderKeyKernel.bindSelectionKey(call, true);
      case MIN_BY_KEY -> OrderKeyKernel.bindSelectionKey(call, false);
      case SELECTED_VALUE -> OrderKeyKernel.bindSelectedValue(call);
      case ATTACH_VALUE -> OrderKeyKernel.bindAttachment(call);
      case DETACH_VALUE -> OrderKeyKernel.bindDetachment(call);
      case MAP_KEYS -> bindMapField(call, 0);
      case MAP_VALUES -> bindMapField(call, 1);
      case MAP_ENTRIES -> bindMapEntries(call);
      case MAP_FROM_ARRAYS -> bindMapFromArrays(call);
      case MAP_OF_FIRST_ENTRIES -> bindMapOfFirstEntries(call);
      default -> null;
    };
  }

  /** Returns the first entry of {@code row} whose first field equals {@code values}, or -1. */
  static int findEntry(NestedColumn nested, Column values, int row) {
    Column keys = nested.getField(0);
    for (int entry = nested.getStart(row); entry < nested.getEnd(row); entry++) {
      if (ElementSet.areEqual(keys, entry, values, row)) {
        return entry;
      }
    }
    return -1;
  }

  private static Kernel bindCardinality(CallSignature call) {
    DataType type = call.getType(0);
    Slice value = new Slice();
    return call.bindLongs(
        type.kind() == TypeKind.MAP ? "M" : "A",
        (arguments, row) -> {
          value.readRow(arguments[0], row);
          return NestedValues.countEntries(
              type, new ByteReader(value.data, value.start, value.end));
        });
  }

  private static void writeArguments(Column[] arguments, int row, ByteWriter output) {
    for (Column argument : arguments) {
      NestedValues.writeComponent(argument, row, output);
    }
  }

  private static void writeMap(Column[] arguments, int row, ByteWriter output) {
    MapEntries entries = new MapEntries();
    for (int index = 0; index < arguments.length; index += 2) {
      entries.addEntry(arguments[index], row, arguments[index + 1], row);
    }
    entries.writeMap(output);
  }

  private static Kernel bindField(CallSignature call) {
    call.checkArguments("Ri");
    if (!(call.findConstant(1) instanceof LongColumn fieldIndex)) {
      throw call.createUnsupportedError();
    }
    return new ComponentKernel(call.getType(0), fieldIndex.getLong(0));
  }

  private static Kernel bindMapValue(CallSignature call) {
    call.checkArguments("Ma");
    return call.findConstant(1) instanceof Column key
            && !key.isNull(0)
            && call.getType(1).equals(call.getType(0).fields().getFirst().type())
        ? ComponentKernel.forMapKey(call.getType(0), key)
        : NestedKernels.readNested(call, "Ma", NestedFunctions::writeMapValue);
  }

  private static Kernel bindElement(CallSignature call) {
    call.checkArguments("Ai");
    return call.findConstant(1) instanceof LongColumn index && index.getLong(0) > 0
        ? new ComponentKernel(call.getType(0), index.getLong(0) - 1)
        : NestedKernels.readNested(call, "Ai", NestedFunctions::writeElement);
  }

  /** Indexes start at 1, and a negative one counts from the end. */
  private static void writeElement(
      NestedColumn nested, Column[] arguments, int row, ColumnBuilder output) {
    long index = RowKernels.getLong(arguments[1], row);
    long position = index < 0 ? nested.getLength(row) + index : index - 1;
    if (position < 0 || position >= nested.getLength(row)) {
      output.appendNull();
    } else {
      output.appendRow(nested.getField(0), nested.getStart(row) + (int) position);
    }
  }

  private static void writeMapValue(
      NestedColumn nested, Column[] arguments, int row, ColumnBuilder output) {
    int entry = findEntry(nested, arguments[1], row);
    if (entry < 0) {
      output.appendNull();
    } else {
      output.appendRow(nested.getField(1), entry);
    }
  }

  private static Kernel bindMapField(CallSignature call, int fieldIndex) {
    call.checkArguments("M");
    return (arguments, _) -> {
      NestedColumn map = NestedColumn.decodeColumn(call.getType(0), arguments[0]);
      return NestedKernels.encodeColumn(
          call.resultType(), map.withFields(map.getField(fieldIndex)), arguments);
    };
  }

  private static Kernel bindMapEntries(CallSignature call) {
    ByteWriter entryBytes = new ByteWriter(64);
    return NestedKernels.transformNested(
        call,
        "M",
        (nested, _, row, output) -> {
          for (int entry = nested.getStart(row); entry < nested.getEnd(row); entry++) {
            nested.writeEntry(entry, entryBytes);
            NestedKernels.writeNestedComponent(entryBytes, output);
          }
        });
  }

  private static Kernel bindMapFromArrays(CallSignature call) {
    call.checkArguments("AA");
    return (arguments, rowCount) -> {
      NestedColumn keys = NestedColumn.decodeColumn(call.getType(0), arguments[0]);
      NestedColumn values = NestedColumn.decodeColumn(call.getType(1), arguments[1]);
      return RowKernels.writeBytes(
              NestedKernels.toRowWriter((_, row, output) -> writePairs(keys, values, row, output)))
          .computeColumn(arguments, rowCount);
    };
  }

  /** Takes an array of pairs, and skips those whose key is NULL or has occurred. */
  private static Kernel bindMapOfFirstEntries(CallSignature call) {
    DataType pairType = call.getType(0).fields().getFirst().type();
    return NestedKernels.transformNested(
        call,
        "A",
        (array, _, row, output) -> {
          NestedColumn pairs =
              NestedColumn.decodeColumn(
                  pairType, array.getField(0).slice(array.getStart(row), array.getLength(row)));
          MapEntries entries = new MapEntries();
          for (int index = 0; index < pairs.getField(0).getRowCount(); index++) {
            var _ = entries.tryAddEntry(pairs.getField(0), index, pairs.getField(1), index);
          }
          entries.writeMap(output);
        });
  }

  private static void writePairs(
      NestedColumn keys, NestedColumn values, int row, ByteWriter output) {
    if (keys.getLength(row) != values.getLength(row)) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "map_from_arrays has %d keys and %d values"
              .formatted(keys.getLength(row), values.getLength(row)));
    }
    MapEntries entries = new MapEntries();
    for (int index = 0; index < keys.getLength(row); index++) {
      entries.addEntry(
          keys.getField(0),
          keys.getStart(row) + index,
          values.getField(0),
          values.getStart(row) + index);
    }
    entries.writeMap(output);
  }
}
