package dev.keelson.formats.json;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.text.ColumnParser;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.text.ValueParser;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Values of a scalar type other than VARCHAR. The conversion replaces each token by its value, if
 * that has 64 bits.
 */
final class ParsedNode extends ScalarNode {
  private final ValueParser parser;
  private final boolean isWide;
  private final BitSet nullSlots = new BitSet();

  /** By slot, each value of more than 64 bits as a column of one row. */
  private final NavigableMap<Integer, Column> largeValues = new TreeMap<>();

  ParsedNode(String columnName, DataType type, int depth) {
    super(columnName, type, depth);
    parser = new ValueParser(columnName, type);
    isWide = type.getLayout() != ColumnLayout.LONG;
  }

  @Override
  void validateReplacedValue(byte[] bytes, long token) {
    if (!Tokens.isNull(token)
        && parser.parseCommonText(bytes, Tokens.getStart(token), Tokens.getEnd(token))
            == FastValueParser.FAILED) {
      var _ = parseToken(bytes, token);
    }
  }

  @Override
  void convertValues(RecordGroup records, int slotCount) {
    byte[] bytes = records.getBytes();
    for (int slot = 0; slot < slotCount; slot++) {
      slot =
          switch (type.kind()) {
            case TINYINT, SMALLINT, INTEGER, BIGINT -> convertIntegers(bytes, slot, slotCount);
            case TIMESTAMP, TIMESTAMP_TZ -> convertTimestamps(bytes, slot, slotCount);
            default -> convertCommonTexts(bytes, slot, slotCount);
          };
      if (slot < slotCount) {
        convertOtherValue(records, slot);
      }
    }
  }

  // The next three loops return the first slot that is NULL or lacks the usual spelling. No usual
  // spelling is empty or has a backslash, so they need not test the flags of a token.

  private int convertIntegers(byte[] bytes, int startSlot, int endSlot) {
    long[] slots = tokens;
    int bitWidth = IntegerTypes.getBitWidth(type);
    for (int slot = startSlot; slot < endSlot; slot++) {
      long token = slots[slot];
      long value =
          FastValueParser.parseInteger(bytes, Tokens.getStart(token), Tokens.getEnd(token));
      if (value == FastValueParser.FAILED || !IntegerTypes.fitsBitWidth(value, bitWidth)) {
        return slot;
      }
      slots[slot] = value;
    }
    return endSlot;
  }

  /** Consecutive events mostly have the same month, whose text is then not parsed again. */
  private int convertTimestamps(byte[] bytes, int startSlot, int endSlot) {
    long[] slots = tokens;
    long monthWord = 0;
    int monthIndex = -1;
    for (int slot = startSlot; slot < endSlot; slot++) {
      int start = Tokens.getStart(slots[slot]);
      long micros = FastValueParser.parseSeconds(bytes, start, Tokens.getEnd(slots[slot]));
      if (micros == FastValueParser.FAILED) {
        return slot;
      }
      long firstWord = LittleEndian.getLong(bytes, start);
      if (firstWord != monthWord) {
        monthWord = firstWord;
        monthIndex = FastValueParser.parseMonth(firstWord);
      }
      long minuteMicros =
          FastValueParser.parseMinute(monthIndex, LittleEndian.getLong(bytes, start + Long.BYTES));
      if (minuteMicros == FastValueParser.FAILED) {
        return slot;
      }
      slots[slot] = minuteMicros + micros;
    }
    return endSlot;
  }

  private int convertCommonTexts(byte[] bytes, int startSlot, int endSlot) {
    for (int slot = startSlot; slot < endSlot; slot++) {
      long token = tokens[slot];
      long value = parser.parseCommonText(bytes, Tokens.getStart(token), Tokens.getEnd(token));
      if (value == FastValueParser.FAILED) {
        return slot;
      }
      tokens[slot] = value;
    }
    return endSlot;
  }

  private void convertOtherValue(RecordGroup records, int slot) {
    long token = tokens[slot];
    tokens[slot] = 0;
    if (Tokens.isNull(token)) {
      nullSlots.set(slot);
      return;
    }
    long commonValue =
        parser.parseCommonText(records.getBytes(), Tokens.getStart(token), Tokens.getEnd(token));
    if (commonValue != FastValueParser.FAILED) {
      tokens[slot] = commonValue;
      return;
    }
    try {
      Column value = parseToken(records.getBytes(), token);
      if (value instanceof LongColumn longs) {
        tokens[slot] = longs.getLong(0);
      } else {
        largeValues.put(slot, value);
      }
    } catch (KeelsonException e) {
      nullSlots.set(slot);
      reportError(records, token, e);
    }
  }

  private Column parseToken(byte[] bytes, long token) {
    String text = Tokens.getText(bytes, token);
    return parser.encodeObject(
        () ->
            Tokens.isQuoted(token)
                ? TextValues.parseValue(type, text)
                : TextValues.parseJsonNumber(type, text));
  }

  @Override
  void writeComponent(byte[] bytes, int slot, ByteWriter output) {
    if (!nullSlots.isEmpty() && nullSlots.get(slot)) {
      NestedValues.writeNullComponent(output);
    } else if (isWide) {
      writeWideComponent(slot, output);
    } else {
      NestedValues.writeLongComponent(tokens[slot], output);
    }
  }

  private void writeWideComponent(int slot, ByteWriter output) {
    Column value = largeValues.get(slot);
    if (value != null) {
      NestedValues.writeComponent(value, 0, output);
    } else {
      NestedValues.writeLongComponent(tokens[slot] >> (Long.SIZE - 1), output);
      output.writeLong(tokens[slot]);
    }
  }

  @Override
  void setRows(byte[] bytes, int startSlot, int count, ColumnParser column, int rowIndex) {
    int rowShift = rowIndex - startSlot;
    int endSlot = startSlot + count;
    if (type.getLayout() == ColumnLayout.BYTES) {
      // A byte string starts where the previous row ends, so the rows are set in order.
      for (int slot = startSlot; slot < endSlot; slot++) {
        Column value = largeValues.get(slot);
        if (value == null) {
          column.setNull(rowShift + slot);
        } else {
          column.setValue(rowShift + slot, value);
        }
      }
      return;
    }
    column.setLongs(rowIndex, tokens, startSlot, count);
    for (int slot = nullSlots.nextSetBit(startSlot);
        slot >= 0 && slot < endSlot;
        slot = nullSlots.nextSetBit(slot + 1)) {
      column.setNull(rowShift + slot);
    }
    if (!largeValues.isEmpty()) {
      largeValues
          .subMap(startSlot, endSlot)
          .forEach((slot, value) -> column.setValue(rowShift + slot, value));
    }
  }

  @Override
  void clearSlots(int slotCount) {
    super.clearSlots(slotCount);
    nullSlots.clear();
    largeValues.clear();
  }
}
