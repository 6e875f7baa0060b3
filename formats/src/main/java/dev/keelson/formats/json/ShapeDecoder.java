package dev.keelson.formats.json;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.text.BatchParser;
import dev.keelson.formats.text.ColumnParser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Decodes a group of records that have the same shape: the same members in the same order. It takes
 * one member of all records at a time. The iterations of each loop are then independent and take
 * the same branches, whereas in one record each value starts where the previous one ends.
 *
 * <p>It reports no errors. A record that it does not accept, for whatever reason, is left to {@link
 * JsonDecoder}.
 */
final class ShapeDecoder {
  /** A group of typical records stays in the first-level cache. */
  static final int MAX_RECORD_COUNT = 96;

  private final List<MemberPrefix> members;
  private final BatchParser batch;

  /** The members that have columns, in the order of {@link #members}. */
  private final List<ColumnTexts> columns = new ArrayList<>();

  private final BitSet missingColumns;

  /**
   * Per record, the offset of its next member, or {@link #terminatorOffset} once it is rejected.
   */
  private final int[] positions = new int[MAX_RECORD_COUNT];

  private final Texts skippedTexts = new Texts();

  /**
   * The offset of a zero byte after the last record. It ends every scan, and no prefix matches it.
   */
  private int terminatorOffset;

  /** One member's value in each record of the group, without quotes. */
  private static final class Texts {
    final int[] starts = new int[MAX_RECORD_COUNT];
    final int[] ends = new int[MAX_RECORD_COUNT];
    final BitSet nulls = new BitSet();
  }

  /** {@code values} is empty for a string column. */
  @SuppressWarnings("ArrayRecordComponent")
  private record ColumnTexts(ColumnParser parser, Texts texts, long[] values) {}

  private ShapeDecoder(List<MemberPrefix> members, BatchParser batch) {
    this.members = members;
    this.batch = batch;
    missingColumns = new BitSet();
    missingColumns.set(0, batch.getColumnCount());
  }

  /** Returns nothing if a column is repeated, in another letter case, nested or binary. */
  static Optional<ShapeDecoder> createIfSupported(List<MemberPrefix> members, BatchParser batch) {
    ShapeDecoder decoder = new ShapeDecoder(members, batch);
    for (MemberPrefix member : members) {
      if (member.columnIndex == MemberPrefix.UNUSED) {
        continue;
      }
      ColumnParser parser = batch.getColumn(member.columnIndex);
      DataType type = parser.getColumn().type();
      boolean isString = type.kind() == TypeKind.VARCHAR;
      if (member.inexactName != null
          || !decoder.missingColumns.get(member.columnIndex)
          || (type.getLayout() == ColumnLayout.BYTES && !isString)) {
        return Optional.empty();
      }
      decoder.missingColumns.clear(member.columnIndex);
      decoder.columns.add(
          new ColumnTexts(parser, new Texts(), new long[isString ? 0 : MAX_RECORD_COUNT]));
    }
    return members.isEmpty() ? Optional.empty() : Optional.of(decoder);
  }

  /**
   * Parses the records {@code bytes[starts[i]..ends[i])}, which are in ascending order. The array
   * has padding after the last, whose first byte is overwritten temporarily.
   */
  void parseRecords(byte[] bytes, int[] starts, int[] ends, int count) {
    terminatorOffset = ends[count - 1];
    byte following = bytes[terminatorOffset];
    bytes[terminatorOffset] = 0;
    System.arraycopy(starts, 0, positions, 0, count);
    for (int index = 0, columnCount = 0; index < members.size(); index++) {
      MemberPrefix member = members.get(index);
      byte delimiter =
          index + 1 < members.size() ? members.get(index + 1).getFirstByte() : (byte) '}';
      Texts texts =
          member.columnIndex == MemberPrefix.UNUSED
              ? skippedTexts
              : columns.get(columnCount++).texts();
      texts.nulls.clear();
      scanMember(bytes, count, member, delimiter, texts);
    }
    bytes[terminatorOffset] = following;
    // A scan that has run into the next record ends beyond this one.
    for (int index = 0; index < count; index++) {
      if (positions[index] != ends[index] - 1 || bytes[positions[index]] != '}') {
        positions[index] = terminatorOffset;
      }
    }
    for (ColumnTexts column : columns) {
      if (column.values().length > 0) {
        convertValues(bytes, count, column);
      }
    }
  }

  /**
   * Returns how many consecutive records from {@code startIndex} on were accepted, up to {@code
   * endIndex}.
   */
  int countAcceptedRecords(int startIndex, int endIndex) {
    int index = startIndex;
    while (index < endIndex && positions[index] != terminatorOffset) {
      index++;
    }
    return index - startIndex;
  }

  /** Sets the batch's next {@code count} rows from accepted records, without finishing them. */
  void setRows(byte[] bytes, int startIndex, int count) {
    int rowShift = batch.getRowIndex() - startIndex;
    int endIndex = startIndex + count;
    for (ColumnTexts column : columns) {
      Texts texts = column.texts();
      if (column.values().length > 0) {
        column.parser().setLongs(batch.getRowIndex(), column.values(), startIndex, count);
        for (int index = texts.nulls.nextSetBit(startIndex);
            index >= 0 && index < endIndex;
            index = texts.nulls.nextSetBit(index + 1)) {
          column.parser().setNull(rowShift + index);
        }
      } else {
        // A string starts where the previous row ends, so the rows are set in order.
        for (int index = startIndex; index < endIndex; index++) {
          if (texts.nulls.get(index)) {
            column.parser().setNull(rowShift + index);
          } else {
            column
                .parser()
                .setText(rowShift + index, bytes, texts.starts[index], texts.ends[index]);
          }
        }
      }
    }
    for (int column = missingColumns.nextSetBit(0);
        column >= 0;
        column = missingColumns.nextSetBit(column + 1)) {
      for (int index = startIndex; index < endIndex; index++) {
        batch.getColumn(column).setNull(rowShift + index);
      }
    }
  }

  private void scanMember(
      byte[] bytes, int count, MemberPrefix member, byte delimiter, Texts texts) {
    for (int index = 0; index < count; ) {
      int nextIndex =
          bytes[positions[index] + member.length] == '"'
              ? scanPlainStrings(bytes, index, count, member, texts)
              : scanIntegers(bytes, index, count, member, delimiter, texts);
      if (nextIndex == index) {
        scanOtherValue(bytes, nextIndex++, member, texts);
      }
      index = nextIndex;
    }
  }

  // The next two loops return the index of the first record that they cannot scan. They make no
  // calls, so that their variables stay in registers.

  private int scanPlainStrings(
      byte[] bytes, int startIndex, int endIndex, MemberPrefix member, Texts texts) {
    int[] offsets = positions;
    for (int index = startIndex; index < endIndex; index++) {
      if (!member.matches(bytes, offsets[index])) {
        return index;
      }
      int start = offsets[index] + member.length + 1;
      if (bytes[start - 1] != '"') {
        return index;
      }
      int end = JsonScanner.skipPlainText(bytes, start);
      if (bytes[end] != '"') {
        return index;
      }
      texts.starts[index] = start;
      texts.ends[index] = end;
      offsets[index] = end + 1;
    }
    return endIndex;
  }

  /** Scans unsigned integers of up to 16 digits, each followed by {@code delimiter}. */
  private int scanIntegers(
      byte[] bytes,
      int startIndex,
      int endIndex,
      MemberPrefix member,
      byte delimiter,
      Texts texts) {
    int[] offsets = positions;
    for (int index = startIndex; index < endIndex; index++) {
      if (!member.matches(bytes, offsets[index])) {
        return index;
      }
      int start = offsets[index] + member.length;
      long word = LittleEndian.getLong(bytes, start);
      int length = countDigits(word);
      if (length == Long.BYTES) {
        length += countDigits(LittleEndian.getLong(bytes, start + Long.BYTES));
      }
      if (bytes[start + length] != delimiter || ((byte) word == '0' ? length > 1 : length == 0)) {
        return index;
      }
      texts.starts[index] = start;
      texts.ends[index] = start + length;
      offsets[index] = start + length;
    }
    return endIndex;
  }

  private static int countDigits(long word) {
    return ByteSearch.getFirstIndex(ByteSearch.matchNonDigit(word));
  }

  private void scanOtherValue(byte[] bytes, int index, MemberPrefix member, Texts texts) {
    int start = positions[index] + member.length;
    boolean isSupported =
        member.matches(bytes, positions[index])
            && switch (bytes[start]) {
              case '"', '{', '[' -> member.columnIndex == MemberPrefix.UNUSED;
              case 't', 'f', 'n' -> true;
              case '-' -> bytes[start + 1] != 'I';
              default -> bytes[start] >= '0' && bytes[start] <= '9';
            };
    if (!isSupported) {
      rejectRecord(index, texts);
      return;
    }
    try {
      positions[index] = JsonScanner.skipValue(bytes, start, 0);
      texts.starts[index] = start;
      texts.ends[index] = positions[index];
      texts.nulls.set(index, bytes[start] == 'n');
    } catch (KeelsonException _) {
      rejectRecord(index, texts);
    }
  }

  private void rejectRecord(int index, Texts texts) {
    positions[index] = terminatorOffset;
    texts.starts[index] = terminatorOffset;
    texts.ends[index] = terminatorOffset;
  }

  private void convertValues(byte[] bytes, int count, ColumnTexts column) {
    Texts texts = column.texts();
    long[] values = column.values();
    column.parser().parseCommonTexts(bytes, texts.starts, texts.ends, count, values);
    for (int index = 0; index < count; index++) {
      if (values[index] == FastValueParser.FAILED && !texts.nulls.get(index)) {
        positions[index] = terminatorOffset;
      }
    }
  }
}
