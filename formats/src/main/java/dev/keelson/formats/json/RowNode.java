package dev.keelson.formats.json;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.NestedValues;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordGroup;
import dev.keelson.spi.read.FieldPath;
import java.util.Set;

/** ROW values. All fields of one object have the same slot. */
final class RowNode extends NestedNode {
  private final ObjectScanner scanner;
  private final GroupScanner groupScanner;
  private final boolean[] isFieldUnread;

  RowNode(String columnName, DataType type, int depth, DeclaredFields parent) {
    super(columnName, type, depth);
    scanner = ObjectScanner.createForRows(columnName, type.fields(), depth + 1, parent);
    groupScanner = new GroupScanner(scanner);
    isFieldUnread = new boolean[type.fields().size()];
  }

  /** Makes those of {@code unreadFields} NULL that are inside this node, which has {@code path}. */
  void setUnreadFields(FieldPath path, Set<FieldPath> unreadFields) {
    for (int index = 0; index < isFieldUnread.length; index++) {
      isFieldUnread[index] = unreadFields.contains(path.appendIndex(index));
      if (scanner.getField(index) instanceof RowNode row) {
        row.setUnreadFields(path.appendIndex(index), unreadFields);
      }
    }
  }

  @Override
  int scanComponents(byte[] bytes, int start, int slot) {
    int fieldSlot = scanner.addSlots(1);
    setFieldSlot(slot, fieldSlot);
    return scanner.scanMembers(bytes, start, fieldSlot, scanner.getObjectStart());
  }

  GroupScanner getGroupScanner() {
    return groupScanner;
  }

  /** Makes the value in {@code slot} the object whose fields have {@code fieldSlot}. */
  void setFieldSlot(int slot, int fieldSlot) {
    tokens[slot] = Tokens.createDelimited(fieldSlot, fieldSlot + 1);
  }

  @Override
  void convertValues(RecordGroup records, int slotCount) {
    scanner.convertValues(records);
  }

  @Override
  void writeComponents(byte[] bytes, long token, ByteWriter output) {
    int fieldSlot = Tokens.getStart(token);
    for (int index = 0; index < isFieldUnread.length; index++) {
      if (isFieldUnread[index]) {
        NestedValues.writeNullComponent(output);
      } else {
        scanner.getField(index).writeComponent(bytes, fieldSlot, output);
      }
    }
  }

  @Override
  void clearSlots(int slotCount) {
    super.clearSlots(slotCount);
    scanner.clearSlots();
  }
}
