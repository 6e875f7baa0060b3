package dev.keelson.formats.json;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordGroup;

/** ARRAY values. The elements of one array have consecutive slots. */
final class ArrayNode extends NestedNode {
  private final ValueNode elements;
  private int elementCount;

  ArrayNode(String columnName, DataType type, int depth, DeclaredFields parent) {
    super(columnName, type, depth);
    elements = createNode(columnName, type.fields().getFirst().type(), depth + 1, parent);
  }

  @Override
  int scanComponents(byte[] bytes, int start, int slot) {
    int firstSlot = elementCount;
    int offset = JsonScanner.skipWhitespace(bytes, start + 1);
    while (bytes[offset] != ']') {
      if (elementCount > firstSlot) {
        offset = JsonScanner.skipSeparator(bytes, offset);
      }
      elements.ensureCapacity(elementCount + 1);
      offset = JsonScanner.skipWhitespace(bytes, elements.scanValue(bytes, offset, elementCount++));
    }
    tokens[slot] = Tokens.createDelimited(firstSlot, elementCount);
    return offset + 1;
  }

  @Override
  void convertValues(RecordGroup records, int slotCount) {
    elements.convertValues(records, elementCount);
  }

  @Override
  void writeComponents(byte[] bytes, long token, ByteWriter output) {
    for (int slot = Tokens.getStart(token); slot < Tokens.getEnd(token); slot++) {
      elements.writeComponent(bytes, slot, output);
    }
  }

  @Override
  void clearSlots(int slotCount) {
    super.clearSlots(slotCount);
    elements.clearSlots(elementCount);
    elementCount = 0;
  }
}
