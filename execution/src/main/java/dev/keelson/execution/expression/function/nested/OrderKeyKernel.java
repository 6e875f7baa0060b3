package dev.keelson.execution.expression.function.nested;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.NestedColumn;
import dev.keelson.execution.expression.function.kernel.NestedKernels;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.Types;

/**
 * Maps an ARRAY, a MAP or a ROW to bytes whose unsigned order is the SQL order, which that of its
 * stored bytes is not. Components compare in sequence, NULL is last, and a prefix precedes a longer
 * value.
 */
final class OrderKeyKernel implements Kernel {
  private static final int END = 0;
  private static final int VALUE = 1;
  private static final int NULL = 2;

  private final DataType type;

  OrderKeyKernel(DataType type) {
    this.type = type;
  }

  /**
   * Appends a value and its length to its key. No key is a prefix of another, so the order stays.
   */
  static Kernel bindAttachment(CallSignature call) {
    Slice slice = new Slice();
    return call.bindBytes(
        "sa",
        NestedKernels.toRowWriter(
            (arguments, row, output) -> {
              slice.readRow(arguments[0], row).writeTo(output);
              slice.readRow(arguments[1], row).writeTo(output);
              output.writeInt(slice.getLength());
            }));
  }

  static Kernel bindDetachment(CallSignature call) {
    Slice key = new Slice();
    return call.bindBytes(
        "s",
        (arguments, row, output) -> {
          int end = key.readRow(arguments[0], row).end - Integer.BYTES;
          // In a dictionary, the entry that NULL rows refer to is empty.
          if (end < key.start) {
            output.appendNull();
          } else {
            output.appendBytes(key.data, end - LittleEndian.getInt(key.data, end), end);
          }
        });
  }

  /**
   * Binds a key of a value and its rank, whose extremum belongs to the extreme rank, and among
   * equal ranks to the least value. The stored value and its length follow. A NULL rank gives NULL.
   */
  static Kernel bindSelectionKey(CallSignature call, boolean isMaximum) {
    DataType valueType = Types.isNested(call.getType(0)) ? DataType.VARBINARY : call.getType(0);
    DataType rankType = call.getType(1);
    ByteWriter key = new ByteWriter(64);
    return RowKernels.writeBytesWithNulls(
        (arguments, row, output) -> {
          if (arguments[1].isNull(row)) {
            output.appendNull();
            return;
          }
          writeComponent(rankType, arguments[1], row, key);
          int tieStart = key.getSize();
          writeComponent(valueType, arguments[0], row, key);
          int valueStart = key.getSize();
          for (int index = tieStart; isMaximum && index < valueStart; index++) {
            key.getArray()[index] ^= (byte) 0xFF;
          }
          NestedValues.writeComponent(arguments[0], row, key);
          key.writeInt(key.getSize() - valueStart);
          Slice.flushBuffer(key, output);
        });
  }

  static Kernel bindSelectedValue(CallSignature call) {
    return RowKernels.chainKernels(
        bindDetachment(call),
        RowKernels.writeRows(
            call.resultType(),
            (arguments, row, output) -> {
              BytesColumn values = (BytesColumn) arguments[0];
              NestedValues.readComponent(
                  new ByteReader(values.getData(), values.getStart(row), values.getEnd(row)),
                  output);
            }));
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount) {
    NestedColumn nested = NestedColumn.decodeColumn(type, arguments[0]);
    Column[] fields = new Column[type.fields().size()];
    for (int index = 0; index < fields.length; index++) {
      DataType fieldType = NestedValues.getComponentType(type, index);
      Column field = nested.getField(index);
      fields[index] =
          Types.isNested(fieldType)
              ? new OrderKeyKernel(fieldType)
                  .computeColumn(new Column[] {field}, field.getRowCount())
              : field;
    }
    NestedKernels.ComponentWriter writer =
        (_, row, output) -> {
          for (int entry = nested.getStart(row); entry < nested.getEnd(row); entry++) {
            for (int index = 0; index < fields.length; index++) {
              writeComponent(
                  NestedValues.getComponentType(type, index), fields[index], entry, output);
            }
          }
          output.writeByte(END);
        };
    return RowKernels.writeBytes(NestedKernels.toRowWriter(writer))
        .computeColumn(arguments, rowCount);
  }

  private static void writeComponent(DataType type, Column column, int row, ByteWriter output) {
    output.writeByte(column.isNull(row) ? NULL : VALUE);
    switch (column) {
      case LongColumn longs ->
          writeSigned(
              ValueOrder.toOrderedLong(longs.getLong(row), ValueOrder.getFlipMask(type)), output);
      case Int128Column wide -> {
        writeSigned(wide.getHighWords()[row], output);
        output.writeLong(Long.reverseBytes(wide.getLowWords()[row]));
      }
      case BytesColumn keys when Types.isNested(type) ->
          output.writeBytes(keys.getData(), keys.getStart(row), keys.getLength(row));
      case BytesColumn strings -> {
        // A zero byte becomes 0, 1, and the string ends with 0, 0.
        for (int position = strings.getStart(row); position < strings.getEnd(row); position++) {
          output.writeByte(strings.getData()[position]);
          if (strings.getData()[position] == 0) {
            output.writeByte(1);
          }
        }
        output.writeByte(0);
        output.writeByte(0);
      }
    }
  }

  private static void writeSigned(long value, ByteWriter output) {
    output.writeLong(Long.reverseBytes(value ^ Long.MIN_VALUE));
  }
}
