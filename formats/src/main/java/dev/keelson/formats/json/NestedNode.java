package dev.keelson.formats.json;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.text.ColumnParser;
import dev.keelson.formats.text.TextValues;

/** Values of an ARRAY, MAP or ROW type. A token is the range of the slots of their components. */
abstract sealed class NestedNode extends ValueNode permits RowNode, ArrayNode, MapNode {
  private final byte openingByte;

  NestedNode(String columnName, DataType type, int depth) {
    super(columnName, type, depth);
    openingByte = (byte) (type.kind() == TypeKind.ARRAY ? '[' : '{');
  }

  /** Like {@link #scanValue}, for an array or an object that starts at {@code start}. */
  abstract int scanComponents(byte[] bytes, int start, int slot);

  /** Writes the components of the value with {@code token}, which is not NULL. */
  abstract void writeComponents(byte[] bytes, long token, ByteWriter output);

  @Override
  final int scanValue(byte[] bytes, int offset, int slot) {
    int start = JsonScanner.skipWhitespace(bytes, offset);
    if (bytes[start] == openingByte) {
      return scanComponents(bytes, start, slot);
    }
    tokens[slot] = Tokens.NULL;
    return skipNull(bytes, start);
  }

  private int skipNull(byte[] bytes, int start) {
    int end = JsonScanner.skipValue(bytes, start, depth, true);
    if (bytes[start] == 'n') {
      return end;
    }
    long token =
        bytes[start] == '"'
            ? Tokens.createString(bytes, start, end)
            : Tokens.createUnquoted(start, end);
    throw createColumnError(
        TextValues.createValueError(type, Tokens.getText(bytes, token)).getMessage());
  }

  @Override
  final void writeComponent(byte[] bytes, int slot, ByteWriter output) {
    if (Tokens.isNull(tokens[slot])) {
      NestedValues.writeNullComponent(output);
    } else {
      int contentStart = NestedValues.startBytesComponent(output);
      writeComponents(bytes, tokens[slot], output);
      NestedValues.finishBytesComponent(contentStart, output);
    }
  }

  @Override
  final void setRows(byte[] bytes, int startSlot, int count, ColumnParser column, int rowIndex) {
    for (int index = 0; index < count; index++) {
      long token = tokens[startSlot + index];
      if (Tokens.isNull(token)) {
        column.setNull(rowIndex + index);
      } else {
        writeComponents(bytes, token, column.startBytes(rowIndex + index));
        column.finishBytes(rowIndex + index);
      }
    }
  }
}
