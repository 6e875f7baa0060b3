package dev.keelson.formats.json;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** MAP values. The entries of one map have consecutive slots; the last of equal names counts. */
final class MapNode extends NestedNode {
  /** The order of {@link #entries} after the conversion. */
  private final Comparator<Entry> entryOrder =
      Comparator.<Entry>comparingInt(entry -> entry.firstSlot).thenComparing(this::compareKeys);

  private final ValueNode keys;
  private final ValueNode values;
  private final List<Entry> entries = new ArrayList<>();
  private final ByteWriter encodedKeys = new ByteWriter(0);

  private static final class Entry {
    final int slot;

    /** The slot of the first entry of the same map. */
    final int firstSlot;

    final long nameToken;
    int keyStart;
    int keyEnd;
    boolean isReplaced;

    Entry(int slot, int firstSlot, long nameToken) {
      this.slot = slot;
      this.firstSlot = firstSlot;
      this.nameToken = nameToken;
    }
  }

  MapNode(String columnName, DataType type, int depth, DeclaredFields parent) {
    super(columnName, type, depth);
    keys = createNode(columnName, type.fields().getFirst().type(), depth + 1, parent);
    values = createNode(columnName, type.fields().getLast().type(), depth + 1, parent);
  }

  @Override
  int scanComponents(byte[] bytes, int start, int slot) {
    int firstSlot = entries.size();
    int offset = JsonScanner.skipWhitespace(bytes, start + 1);
    while (bytes[offset] != '}') {
      int entrySlot = entries.size();
      if (entrySlot > firstSlot) {
        offset = JsonScanner.skipSeparator(bytes, offset);
      }
      if (bytes[offset] != '"') {
        throw JsonScanner.createSyntaxError(bytes, offset, "a name in double quotes");
      }
      keys.ensureCapacity(entrySlot + 1);
      values.ensureCapacity(entrySlot + 1);
      offset = keys.scanValue(bytes, offset, entrySlot);
      entries.add(new Entry(entrySlot, firstSlot, keys.tokens[entrySlot]));
      offset = JsonScanner.skipSymbol(bytes, offset, ':', "a colon");
      offset = JsonScanner.skipWhitespace(bytes, values.scanValue(bytes, offset, entrySlot));
    }
    tokens[slot] = Tokens.createDelimited(firstSlot, entries.size());
    return offset + 1;
  }

  @Override
  void convertValues(RecordGroup records, int slotCount) {
    keys.convertValues(records, entries.size());
    values.convertValues(records, entries.size());
    for (Entry entry : entries) {
      entry.keyStart = encodedKeys.getSize();
      keys.writeComponent(records.getBytes(), entry.slot, encodedKeys);
      entry.keyEnd = encodedKeys.getSize();
    }
    entries.sort(entryOrder);
    for (int index = 1; index < entries.size(); index++) {
      if (entryOrder.compare(entries.get(index - 1), entries.get(index)) == 0) {
        replaceEntry(records, entries.get(index - 1), entries.get(index));
      }
    }
  }

  private int compareKeys(Entry left, Entry right) {
    byte[] data = encodedKeys.getArray();
    return ValueOrder.compareBytes(
        data, left.keyStart, left.keyEnd, data, right.keyStart, right.keyEnd);
  }

  private void replaceEntry(RecordGroup records, Entry earlier, Entry later) {
    earlier.isReplaced = true;
    String name = Tokens.getText(records.getBytes(), later.nameToken);
    if (!name.equals(Tokens.getText(records.getBytes(), earlier.nameToken))) {
      reportError(
          records,
          later.nameToken,
          createColumnError(
              "the key '%s' equals an earlier one as %s; declare the keys as VARCHAR"
                  .formatted(Excerpts.getExcerpt(name), keys.type)));
    }
  }

  @Override
  void writeComponents(byte[] bytes, long token, ByteWriter output) {
    for (int index = Tokens.getStart(token); index < Tokens.getEnd(token); index++) {
      Entry entry = entries.get(index);
      if (!entry.isReplaced) {
        output.writeBytes(encodedKeys.getArray(), entry.keyStart, entry.keyEnd - entry.keyStart);
        values.writeComponent(bytes, entry.slot, output);
      }
    }
  }

  @Override
  void clearSlots(int slotCount) {
    super.clearSlots(slotCount);
    keys.clearSlots(entries.size());
    values.clearSlots(entries.size());
    entries.clear();
    encodedKeys.clearAndShrink();
  }
}
