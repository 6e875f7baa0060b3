package dev.keelson.formats.json;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.NestedValues;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.text.ColumnParser;

/** VARCHAR values. The scan has validated them, so they are copied from the records. */
final class TextNode extends ScalarNode {
  private final ByteWriter unescaped = new ByteWriter(0);

  TextNode(String columnName, DataType type, int depth) {
    super(columnName, type, depth);
  }

  @Override
  void convertValues(RecordGroup records, int slotCount) {}

  @Override
  void writeComponent(byte[] bytes, int slot, ByteWriter output) {
    long token = tokens[slot];
    if (Tokens.isVerbatim(token)) {
      int start = Tokens.getStart(token);
      NestedValues.writeBytesComponent(bytes, start, Tokens.getEnd(token) - start, output);
    } else if (Tokens.isNull(token)) {
      NestedValues.writeNullComponent(output);
    } else {
      Tokens.unescapeText(bytes, token, unescaped);
      NestedValues.writeBytesComponent(unescaped.getArray(), 0, unescaped.getSize(), output);
    }
  }

  @Override
  void setRows(byte[] bytes, int startSlot, int count, ColumnParser column, int rowIndex) {
    for (int index = 0; index < count; index++) {
      long token = tokens[startSlot + index];
      if (Tokens.isVerbatim(token)) {
        column.setBytes(rowIndex + index, bytes, Tokens.getStart(token), Tokens.getEnd(token));
      } else if (Tokens.isNull(token)) {
        column.setNull(rowIndex + index);
      } else {
        Tokens.unescapeText(bytes, token, unescaped);
        column.setBytes(rowIndex + index, unescaped.getArray(), 0, unescaped.getSize());
      }
    }
  }

  @Override
  void clearSlots(int slotCount) {
    super.clearSlots(slotCount);
    unescaped.clearAndShrink();
  }
}
