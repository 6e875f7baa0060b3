package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesDictionary;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.text.BatchParser;
import dev.keelson.formats.text.ColumnParser;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes JSON objects into columns. It checks the syntax of the whole record but converts only the
 * requested fields, and allocates nothing for a record of scalars in their usual spellings. A
 * missing field is NULL, and the last of repeated fields counts. A field in another letter case
 * counts only in a record without the exact name. Not thread-safe.
 */
public final class JsonDecoder {
  private static final int MAX_PREFIX_COUNT = 1024;

  private final List<Field> columns;
  private final BatchParser batch;
  private final BytesDictionary prefixIndexes =
      new BytesDictionary(MAX_PREFIX_COUNT, MAX_PREFIX_COUNT * MemberPrefix.MAX_LENGTH);
  private final List<MemberPrefix> prefixes = new ArrayList<>();
  private final MemberPrefix recordStart =
      new MemberPrefix(BufferPool.EMPTY_BUFFER, 0, 0, MemberPrefix.UNUSED, null);
  private final ByteWriter unescaped = new ByteWriter(0);

  /** Per column, the number of the last record that had it. */
  private final long[] lastRecordNumbers;

  /** The fields of the current record that match a column only in another letter case. */
  private final List<MemberPrefix> inexactPrefixes = new ArrayList<>();

  private int[] inexactValueOffsets = new int[0];

  /** Per column, the last of {@link #inexactPrefixes} that matches it. */
  private final @Nullable MemberPrefix[] lastInexactPrefixes;

  private long recordNumber;
  private int lastMemberCount;
  private byte[] paddedCopy = BufferPool.EMPTY_BUFFER;

  public JsonDecoder(List<Field> columns) {
    this.columns = columns;
    batch = new BatchParser(columns);
    lastRecordNumbers = new long[columns.size()];
    lastInexactPrefixes = new MemberPrefix[columns.size()];
  }

  /** Returns the batch that holds the decoded rows, which the caller flushes. */
  public BatchParser getBatch() {
    return batch;
  }

  /**
   * Adds the record {@code bytes[start..end)} as a row. It overwrites {@code bytes[end]}
   * temporarily.
   *
   * @throws KeelsonException with {@code MALFORMED_INPUT}, after which decoding may continue
   */
  public void decodeRecord(byte[] bytes, int start, int end) {
    if (bytes.length - end < BufferPool.PADDING_BYTES) {
      paddedCopy = BufferPool.ensureCapacity(paddedCopy, end - start + 1);
      System.arraycopy(bytes, start, paddedCopy, 0, end - start);
      decodeRecord(paddedCopy, 0, end - start);
      return;
    }
    byte following = bytes[end];
    bytes[end] = 0;
    try {
      decodeObject(bytes, start, end);
      if (!inexactPrefixes.isEmpty()) {
        decodeInexactFields(bytes);
      }
    } finally {
      bytes[end] = following;
    }
    for (int index = 0; index < lastRecordNumbers.length; index++) {
      if (lastRecordNumbers[index] != recordNumber) {
        batch.getColumn(index).setNull(batch.getRowIndex());
      }
    }
    batch.finishRow(end - start);
  }

  /** Returns whether records were decoded, and none of them had one of the columns. */
  boolean hasOnlyUnmatchedRecords() {
    return recordNumber > 0 && Arrays.stream(lastRecordNumbers).allMatch(number -> number == 0);
  }

  /** Returns the members that the next record is predicted to have. Any such list is valid JSON. */
  List<MemberPrefix> predictMembers() {
    List<MemberPrefix> members = new ArrayList<>();
    for (MemberPrefix prefix = recordStart.successor;
        prefix != null && members.size() < lastMemberCount;
        prefix = prefix.successor) {
      members.add(prefix);
    }
    return members;
  }

  private void decodeObject(byte[] bytes, int start, int end) {
    recordNumber++;
    lastMemberCount = 0;
    inexactPrefixes.clear();
    int offset = start;
    MemberPrefix previous = recordStart;
    while (offset != end - 1 || bytes[offset] != '}' || previous == recordStart) {
      MemberPrefix prefix = previous.successor;
      if (prefix == null || !prefix.matches(bytes, offset)) {
        prefix = scanPrefix(bytes, offset, end, previous);
        if (prefix == null) {
          return;
        }
      }
      offset += prefix.length;
      if (prefix.inexactName != null) {
        inexactValueOffsets =
            Ints.ensureCapacity(
                inexactValueOffsets, inexactPrefixes.size() + 1, inexactPrefixes.size());
        inexactValueOffsets[inexactPrefixes.size()] = offset;
        inexactPrefixes.add(prefix);
        lastInexactPrefixes[prefix.columnIndex] = prefix;
      }
      offset =
          prefix.columnIndex == MemberPrefix.UNUSED || prefix.inexactName != null
              ? skipValue(bytes, offset)
              : decodeValue(bytes, offset, prefix.columnIndex);
      previous = prefix;
      lastMemberCount++;
    }
  }

  private void decodeInexactFields(byte[] bytes) {
    for (int index = 0; index < inexactPrefixes.size(); index++) {
      MemberPrefix prefix = inexactPrefixes.get(index);
      String name = requireNonNull(prefix.inexactName);
      String lastName =
          requireNonNull(requireNonNull(lastInexactPrefixes[prefix.columnIndex]).inexactName);
      if (lastRecordNumbers[prefix.columnIndex] != recordNumber && !name.equals(lastName)) {
        throw TableColumns.createAmbiguityError(
            columns.get(prefix.columnIndex).name(), List.of(name, lastName));
      }
    }
    for (int index = inexactPrefixes.size() - 1; index >= 0; index--) {
      int columnIndex = inexactPrefixes.get(index).columnIndex;
      if (lastRecordNumbers[columnIndex] != recordNumber) {
        decodeValue(bytes, inexactValueOffsets[index], columnIndex);
      }
    }
  }

  /** Returns the prefix at {@code start}, or null if the object ends there. */
  private @Nullable MemberPrefix scanPrefix(
      byte[] bytes, int start, int end, MemberPrefix previous) {
    boolean isFirst = previous == recordStart;
    int offset =
        isFirst
            ? JsonScanner.skipSymbol(bytes, start, '{', "one object per record")
            : JsonScanner.skipWhitespace(bytes, start);
    if (bytes[offset] == '}') {
      offset = JsonScanner.skipWhitespace(bytes, offset + 1);
      if (offset != end) {
        throw JsonScanner.createSyntaxError(bytes, offset, "nothing after the object");
      }
      return null;
    }
    int nameStart =
        isFirst ? offset : JsonScanner.skipSymbol(bytes, offset, ',', "a comma or a closing brace");
    int nameEnd = JsonScanner.skipString(bytes, nameStart);
    int valueStart = JsonScanner.skipSymbol(bytes, nameEnd, ':', "a colon");
    int index =
        valueStart - start > MemberPrefix.MAX_LENGTH
            ? BytesDictionary.FULL
            : prefixIndexes.intern(bytes, start, valueStart);
    if (index == BytesDictionary.FULL) {
      return createPrefix(bytes, start, valueStart, nameStart, nameEnd);
    }
    if (index == prefixes.size()) {
      prefixes.add(createPrefix(bytes, start, valueStart, nameStart, nameEnd));
    }
    previous.successor = prefixes.get(index);
    return previous.successor;
  }

  private MemberPrefix createPrefix(byte[] bytes, int start, int end, int nameStart, int nameEnd) {
    JsonScanner.unescapeString(bytes, nameStart, nameEnd, unescaped);
    String name = new String(unescaped.getArray(), 0, unescaped.getSize(), UTF_8);
    int columnIndex =
        TableColumns.findName(Lists.transform(columns, Field::name), name)
            .orElse(MemberPrefix.UNUSED);
    boolean isExact =
        columnIndex == MemberPrefix.UNUSED || columns.get(columnIndex).name().equals(name);
    return new MemberPrefix(bytes, start, end, columnIndex, isExact ? null : name);
  }

  private static int skipValue(byte[] bytes, int start) {
    byte first = bytes[start];
    if (first == '"') {
      int plainEnd = JsonScanner.skipPlainText(bytes, start + 1);
      if (bytes[plainEnd] == '"') {
        return plainEnd + 1;
      }
    } else if (isFiniteNumber(bytes, start)) {
      return JsonScanner.skipNumber(bytes, start);
    }
    return skipOtherValue(bytes, JsonScanner.skipWhitespace(bytes, start));
  }

  private static boolean isFiniteNumber(byte[] bytes, int start) {
    return bytes[start] >= '-' && bytes[start] <= '9' && bytes[start + 1] != 'I';
  }

  private static int skipOtherValue(byte[] bytes, int start) {
    return JsonScanner.skipValue(bytes, start, 0, true);
  }

  private int decodeValue(byte[] bytes, int start, int columnIndex) {
    lastRecordNumbers[columnIndex] = recordNumber;
    ColumnParser column = batch.getColumn(columnIndex);
    byte first = bytes[start];
    int textStart = start;
    int textEnd;
    if (first == '"') {
      textEnd = JsonScanner.skipPlainText(bytes, ++textStart);
      if (bytes[textEnd] != '"') {
        return decodeOtherValue(bytes, start, column);
      }
    } else if (isFiniteNumber(bytes, start)) {
      textEnd = JsonScanner.skipNumber(bytes, start);
    } else {
      return decodeOtherValue(bytes, JsonScanner.skipWhitespace(bytes, start), column);
    }
    if (first == '"') {
      column.setText(batch.getRowIndex(), bytes, textStart, textEnd);
    } else {
      setNumber(column, bytes, textStart, textEnd);
    }
    return textEnd + (textStart - start);
  }

  private void setNumber(ColumnParser column, byte[] bytes, int start, int end) {
    if (!column.trySetCommonText(batch.getRowIndex(), bytes, start, end)) {
      column.setObject(
          batch.getRowIndex(),
          () ->
              TextValues.parseJsonNumber(
                  column.getColumn().type(), new String(bytes, start, end - start, UTF_8)));
    }
  }

  private int decodeOtherValue(byte[] bytes, int start, ColumnParser column) {
    int end = skipOtherValue(bytes, start);
    int rowIndex = batch.getRowIndex();
    DataType type = column.getColumn().type();
    if (bytes[start] == 'n') {
      column.setNull(rowIndex);
    } else if (!type.fields().isEmpty()) {
      column.setObject(rowIndex, () -> NestedJson.parseValue(type, bytes, start, end));
    } else if (bytes[start] == '"') {
      JsonScanner.unescapeString(bytes, start, end, unescaped);
      column.setText(rowIndex, unescaped.getArray(), 0, unescaped.getSize());
    } else if (!type.isFloatingPoint() && JsonScanner.skipNonFiniteNumber(bytes, start) == end) {
      throw TextValues.createRecordError(
          "column %s: unquoted %s is valid only for REAL and DOUBLE; write null for a missing value"
              .formatted(column.getColumn().name(), new String(bytes, start, end - start, UTF_8)));
    } else if (isFiniteNumber(bytes, start)) {
      setNumber(column, bytes, start, end);
    } else {
      column.setText(rowIndex, bytes, start, end);
    }
    return end;
  }
}
