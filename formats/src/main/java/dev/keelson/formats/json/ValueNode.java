package dev.keelson.formats.json;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.text.ColumnParser;
import dev.keelson.formats.text.TextValues;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values that a group of records has for one column, or for one component of a nested column.
 * Each value has a slot, which the node's parent assigns consecutively.
 */
abstract sealed class ValueNode permits ScalarNode, NestedNode {
  static final int INITIAL_SLOT_COUNT = RecordGroup.MAX_RECORD_COUNT;
  private static final int MAX_IDLE_SLOT_COUNT = 1 << 14;

  final String columnName;
  final DataType type;

  /** The count of arrays and objects between the record and the values. */
  final int depth;

  /** By slot. A slot that is not in use has {@link Tokens#ABSENT}. */
  long[] tokens = new long[INITIAL_SLOT_COUNT];

  ValueNode(String columnName, DataType type, int depth) {
    this.columnName = columnName;
    this.type = type;
    this.depth = depth;
  }

  /** {@code parent} declares the innermost object that has the values. */
  static ValueNode createNode(String columnName, DataType type, int depth, DeclaredFields parent) {
    return switch (type.kind()) {
      case ROW -> new RowNode(columnName, type, depth, parent);
      case ARRAY -> new ArrayNode(columnName, type, depth, parent);
      case MAP -> new MapNode(columnName, type, depth, parent);
      case VARCHAR -> new TextNode(columnName, type, depth);
      default -> new ParsedNode(columnName, type, depth);
    };
  }

  /**
   * Checks the syntax of the value after {@code offset}, stores its token in {@code slot}, and
   * returns its end.
   */
  abstract int scanValue(byte[] bytes, int offset, int slot);

  /** Throws if the value of {@code token}, which a repeated field replaces, has the wrong type. */
  void validateReplacedValue(byte[] bytes, long token) {}

  /**
   * Converts the scanned values, and reports those that do not have the type to {@code records}.
   */
  abstract void convertValues(RecordGroup records, int slotCount);

  /** Writes a converted value as a component of a nested value. */
  abstract void writeComponent(byte[] bytes, int slot, ByteWriter output);

  /** Sets {@code count} rows from {@code rowIndex} on to the converted values from a slot on. */
  abstract void setRows(byte[] bytes, int startSlot, int count, ColumnParser column, int rowIndex);

  final void ensureCapacity(int slotCount) {
    if (slotCount > tokens.length) {
      tokens = Arrays.copyOf(tokens, Math.max(slotCount, tokens.length + tokens.length / 2));
    }
  }

  /** Prepares the node for the next group. */
  void clearSlots(int slotCount) {
    if (tokens.length > MAX_IDLE_SLOT_COUNT) {
      tokens = new long[INITIAL_SLOT_COUNT];
    } else {
      Arrays.fill(tokens, 0, slotCount, Tokens.ABSENT);
    }
  }

  final KeelsonException createColumnError(@Nullable String reason) {
    return TextValues.createColumnError(columnName, reason);
  }

  /** Marks the record that contains the text of {@code token} as malformed. */
  static void reportError(RecordGroup records, long token, KeelsonException error) {
    int offset = Tokens.getStart(token);
    records.addError(records.findRecord(offset), offset, String.valueOf(error.getMessage()));
  }
}
