package dev.keelson.columnar;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves an inline column to another layout. It converts codes to codes, and so needs no NULL flags,
 * no divisions and no strings, as unpacking and packing do.
 */
final class ColumnRecoder {
  /** The codes of a dictionary column index a table, which each call fills. */
  private static final int MAX_DICTIONARY_WIDTH = 7;

  private static final int MAX_UNION_ENTRY_COUNT = 64;

  private ColumnRecoder() {}

  static boolean isSupported(PackedColumn.Inline column) {
    return column.dictionary() == null || column.getBitCount() <= MAX_DICTIONARY_WIDTH;
  }

  /**
   * Returns a column that has a code for every value of both. It is {@code left} if possible, and
   * null if none exists.
   */
  @SuppressWarnings("ReferenceEquality") // An unchanged field is the same object.
  static PackedColumn.@Nullable Inline findUnion(
      PackedColumn.Inline left, PackedColumn.Inline right) {
    BytesColumn leftEntries = left.dictionary();
    BytesColumn rightEntries = right.dictionary();
    if (leftEntries != null && rightEntries != null) {
      return findDictionaryUnion(left, leftEntries, right, rightEntries);
    }
    PackedField first = left.fields().getFirst().findUnion(right.fields().getFirst());
    PackedField last =
        left.fields().size() == 1
            ? first
            : left.fields().getLast().findUnion(right.fields().getLast());
    if (first == null || last == null) {
      return null;
    }
    if (first == left.fields().getFirst() && last == left.fields().getLast()) {
      return left;
    }
    return new PackedColumn.Inline(
        left.fields().size() == 1 ? List.of(first) : List.of(first, last), null);
  }

  private static PackedColumn.@Nullable Inline findDictionaryUnion(
      PackedColumn.Inline left,
      BytesColumn leftEntries,
      PackedColumn.Inline right,
      BytesColumn rightEntries) {
    if (hasEqualCodes(left, right)) {
      return left;
    }
    int[] newEntries = new int[rightEntries.getRowCount()];
    int newEntryCount = 0;
    for (int entry = 0; entry < newEntries.length; entry++) {
      if (findEntry(leftEntries, rightEntries, entry) < 0) {
        newEntries[newEntryCount++] = entry;
      }
    }
    int entryCount = leftEntries.getRowCount() + newEntryCount;
    boolean isNullable = left.isNullable() || right.isNullable();
    int maxCode = isNullable ? entryCount : entryCount - 1;
    PackedField field =
        new PackedField(
            0, IntegerUnit.ONE, Integer.SIZE - Integer.numberOfLeadingZeros(maxCode), isNullable);
    if (newEntryCount == 0 && field.equals(left.fields().getFirst())) {
      return left;
    }
    BytesColumnBuilder entries = new BytesColumnBuilder(entryCount);
    entries.appendRange(leftEntries, 0, leftEntries.getRowCount());
    for (int index = 0; index < newEntryCount; index++) {
      entries.appendRow(rightEntries, newEntries[index]);
    }
    return entryCount > MAX_UNION_ENTRY_COUNT
        ? null
        : new PackedColumn.Inline(List.of(field), entries.build());
  }

  /** Returns the index in {@code entries} of {@code source}'s entry {@code sourceEntry}, or -1. */
  private static int findEntry(BytesColumn entries, BytesColumn source, int sourceEntry) {
    for (int entry = 0; entry < entries.getRowCount(); entry++) {
      if (Arrays.equals(
          entries.getData(),
          entries.getStart(entry),
          entries.getEnd(entry),
          source.getData(),
          source.getStart(sourceEntry),
          source.getEnd(sourceEntry))) {
        return entry;
      }
    }
    return -1;
  }

  /** Returns whether each code of {@code source} stands for the same value in {@code target}. */
  static boolean hasEqualCodes(PackedColumn.Inline target, PackedColumn.Inline source) {
    if (!target.fields().equals(source.fields())) {
      return false;
    }
    BytesColumn targetEntries = target.dictionary();
    BytesColumn sourceEntries = source.dictionary();
    if (targetEntries == null || sourceEntries == null) {
      return true;
    }
    int count = sourceEntries.getRowCount();
    int byteCount = sourceEntries.getOffsets()[count];
    return count <= targetEntries.getRowCount()
        && Arrays.equals(
            targetEntries.getOffsets(), 0, count + 1, sourceEntries.getOffsets(), 0, count + 1)
        && Arrays.equals(
            targetEntries.getData(), 0, byteCount, sourceEntries.getData(), 0, byteCount);
  }

  /**
   * Stores the rows of {@code rows} of the column {@code source} as {@code target}, all of whose
   * lower bits must have been stored. Returns whether every value has a code; if not, the target
   * rows are invalid from {@code targetOffset} on.
   */
  static boolean recodeColumn(
      BitCopier rows,
      PackedColumn.Inline source,
      int sourceOffset,
      PackedColumn.Inline target,
      int targetOffset,
      long[] scratch) {
    if (hasEqualCodes(target, source)) {
      rows.addBits(sourceOffset, targetOffset, source.getBitCount());
      return true;
    }
    BytesColumn sourceEntries = source.dictionary();
    BytesColumn targetEntries = target.dictionary();
    RowWords targetRows = rows.flushTarget();
    int start = rows.getStart();
    int end = rows.getEnd();
    for (int index = 0; index < source.fields().size(); index++) {
      PackedField sourceField = source.fields().get(index);
      PackedField targetField = target.fields().get(index);
      int fieldOffset = sourceOffset + index * source.fields().getFirst().width();
      sourceField.unpackCodes(rows.getSource(), fieldOffset, start, end, scratch);
      if (sourceEntries != null && targetEntries != null) {
        long[] table = createCodeTable(sourceField, sourceEntries, targetField, targetEntries);
        mapCodes(table, start, end, scratch);
      } else if (!sourceField.convertCodes(targetField, start, end, scratch)) {
        return false;
      }
      fieldOffset = targetOffset + index * target.fields().getFirst().width();
      if (!targetField.packCodes(scratch, start, end, targetRows, fieldOffset)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the target's code for each code of the source, or -1, which fits no field. */
  private static long[] createCodeTable(
      PackedField source,
      BytesColumn sourceEntries,
      PackedField target,
      BytesColumn targetEntries) {
    long[] table = new long[1 << source.width()];
    Arrays.fill(table, -1);
    for (int entry = 0; entry < sourceEntries.getRowCount(); entry++) {
      int targetEntry = source.hasCode(entry) ? findEntry(targetEntries, sourceEntries, entry) : -1;
      if (targetEntry >= 0 && target.hasCode(targetEntry)) {
        table[(int) source.encodeValue(entry)] = target.encodeValue(targetEntry);
      }
    }
    if (source.isNullable()) {
      table[table.length - 1] = target.getNullCode();
    }
    return table;
  }

  private static void mapCodes(long[] table, int start, int end, long[] codes) {
    for (int row = start; row < end; row++) {
      codes[row] = table[(int) codes[row] & (table.length - 1)];
    }
  }
}
