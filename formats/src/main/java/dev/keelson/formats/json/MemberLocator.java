package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableColumns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks the syntax of a JSON object, and locates the values of some of its members. Consecutive
 * records mostly have the same members in the same order, so each name is first compared with the
 * one that came next last time.
 */
public final class MemberLocator {
  private static final int MAX_MEMBER_COUNT = 4096;
  private static final int NO_FIELD = -1;

  private static final class Member {
    /** The name in quotes, and a colon. */
    final byte[] prefix;

    // The first 16 bytes of the prefix, and masks of those that it has.
    final long firstWord;
    final long secondWord;
    final long firstMask;
    final long secondMask;

    final String name;
    final int fieldIndex;
    final int similarFieldIndex;
    final boolean isExact;
    @Nullable Member successor;

    Member(byte[] prefix, String name, int fieldIndex, int similarFieldIndex, boolean isExact) {
      this.name = name;
      this.similarFieldIndex = similarFieldIndex;
      this.prefix = prefix;
      this.fieldIndex = fieldIndex;
      this.isExact = isExact;
      byte[] words = Arrays.copyOf(prefix, 2 * Long.BYTES);
      firstWord = LittleEndian.getLong(words, 0);
      secondWord = LittleEndian.getLong(words, Long.BYTES);
      Arrays.fill(words, 0, Math.min(prefix.length, words.length), (byte) -1);
      firstMask = LittleEndian.getLong(words, 0);
      secondMask = LittleEndian.getLong(words, Long.BYTES);
    }

    boolean matchesPrefix(byte[] paddedBytes, int start) {
      return (LittleEndian.getLong(paddedBytes, start) & firstMask) == firstWord
          && (LittleEndian.getLong(paddedBytes, start + Long.BYTES) & secondMask) == secondWord
          && (prefix.length <= 2 * Long.BYTES || startsWith(paddedBytes, start, prefix));
    }
  }

  /** Returns the end of the value at {@code start}, which is an object. */
  @FunctionalInterface
  public interface ObjectSkipper {
    int skipObject(byte[] bytes, int start);
  }

  private final List<String> fieldNames;
  private final @Nullable ObjectSkipper[] skippers;
  private final Map<ByteString, Member> membersByName = new HashMap<>();
  private final Member objectStart = new Member(new byte[0], "", NO_FIELD, NO_FIELD, false);

  // By field. The end of an absent one is 0.
  private final int[] starts;
  private final int[] ends;

  private int memberCount;
  private boolean allowsNonFiniteNumbers;
  private @Nullable DeclaredFields declaredFields;

  /** The members of the last object whose names are similar to those of fields. */
  private final List<Member> similarMembers = new ArrayList<>();

  public MemberLocator(List<String> fieldNames) {
    this.fieldNames = fieldNames;
    skippers = new ObjectSkipper[fieldNames.size()];
    starts = new int[fieldNames.size()];
    ends = new int[fieldNames.size()];
  }

  public void setSkipper(int fieldIndex, ObjectSkipper skipper) {
    skippers[fieldIndex] = skipper;
  }

  public void clearFields() {
    Arrays.fill(ends, 0);
    memberCount = 0;
  }

  void allowNonFiniteNumbers() {
    allowsNonFiniteNumbers = true;
  }

  /** Makes {@link #checkSimilarNames} consider the members that are not in {@code fields}. */
  public void setDeclaredFields(DeclaredFields fields) {
    declaredFields = fields;
  }

  /** Throws if the last object lacks a field, but has a value under a similar name. */
  public void checkSimilarNames() {
    for (Member member : similarMembers) {
      if (ends[member.similarFieldIndex] == 0) {
        throw TextValues.createRecordError(
            DeclaredFields.describeSimilarName(
                fieldNames.get(member.similarFieldIndex), member.name));
      }
    }
  }

  /**
   * Scans the object at {@code start}, in a text that ends with a zero byte, and returns its end.
   */
  public int scanObject(byte[] bytes, int start) {
    clearFields();
    similarMembers.clear();
    int offset = JsonScanner.skipSymbol(bytes, start, '{', "an object");
    if (bytes[offset] == '}') {
      return offset + 1;
    }
    for (Member member = objectStart; ; offset = JsonScanner.skipSeparator(bytes, offset)) {
      Member next = member.successor;
      if (next != null && next.matchesPrefix(bytes, offset)) {
        offset = JsonScanner.skipWhitespace(bytes, offset + next.prefix.length);
      } else {
        int nameEnd = JsonScanner.skipString(bytes, offset);
        next = findMember(bytes, offset, nameEnd);
        member.successor = next;
        offset = JsonScanner.skipSymbol(bytes, nameEnd, ':', "a colon");
      }
      member = next;
      memberCount++;
      offset = JsonScanner.skipWhitespace(bytes, scanValue(bytes, offset, member));
      if (bytes[offset] == '}') {
        return offset + 1;
      }
    }
  }

  public static boolean startsWith(byte[] bytes, int start, byte[] prefix) {
    return prefix.length <= bytes.length - start
        && Arrays.equals(bytes, start, start + prefix.length, prefix, 0, prefix.length);
  }

  private int scanValue(byte[] bytes, int start, Member member) {
    int index = member.fieldIndex;
    ObjectSkipper skipper = index != NO_FIELD && bytes[start] == '{' ? skippers[index] : null;
    int end =
        skipper == null
            ? JsonScanner.skipValue(bytes, start, 0, allowsNonFiniteNumbers)
            : skipper.skipObject(bytes, start);
    if (index != NO_FIELD && (member.isExact || ends[index] == 0)) {
      starts[index] = start;
      ends[index] = end;
    } else if (member.similarFieldIndex != NO_FIELD && bytes[start] != 'n') {
      similarMembers.add(member);
    }
    return end;
  }

  private Member findMember(byte[] bytes, int start, int end) {
    if (membersByName.size() == MAX_MEMBER_COUNT) {
      membersByName.values().forEach(member -> member.successor = null);
      membersByName.clear();
    }
    return membersByName.computeIfAbsent(
        ByteString.copyFrom(bytes, start, end - start),
        token -> {
          String name = decodeString(bytes, start, end);
          return new Member(
              token.concat(ByteString.copyFromUtf8(":")).toByteArray(),
              name,
              TableColumns.findName(fieldNames, name).orElse(NO_FIELD),
              Iterables.indexOf(
                  fieldNames,
                  field -> declaredFields != null && declaredFields.isSimilarName(field, name)),
              fieldNames.contains(name));
        });
  }

  /** Returns the text of the valid string {@code bytes[start..end)}, which includes its quotes. */
  public static String decodeString(byte[] bytes, int start, int end) {
    ByteWriter text = new ByteWriter(0);
    JsonScanner.unescapeString(bytes, start, end, text);
    return new String(text.getArray(), 0, text.getSize(), UTF_8);
  }

  /** Returns whether the last object has the field, and it is not null. */
  public boolean hasValue(byte[] bytes, int fieldIndex) {
    return ends[fieldIndex] != 0 && bytes[starts[fieldIndex]] != 'n';
  }

  public boolean hasObject(byte[] bytes, int fieldIndex) {
    return ends[fieldIndex] != 0 && bytes[starts[fieldIndex]] == '{';
  }

  int getMemberCount() {
    return memberCount;
  }

  /** Returns the index of the first field whose value starts at or after {@code offset}, or -1. */
  int findNextField(int offset) {
    int nextIndex = NO_FIELD;
    for (int index = 0; index < ends.length; index++) {
      if (ends[index] > offset && (nextIndex == NO_FIELD || ends[index] < ends[nextIndex])) {
        nextIndex = index;
      }
    }
    return nextIndex;
  }

  public int getStart(int fieldIndex) {
    return starts[fieldIndex];
  }

  public int getEnd(int fieldIndex) {
    return ends[fieldIndex];
  }

  /** Returns the field's value, or {@link FastValueParser#FAILED} unless it is a 64-bit integer. */
  public long parseInteger(byte[] bytes, int fieldIndex) {
    return hasValue(bytes, fieldIndex)
        ? parseInteger(bytes, starts[fieldIndex], ends[fieldIndex])
        : FastValueParser.FAILED;
  }

  public static long parseInteger(byte[] bytes, int start, int end) {
    long value = FastValueParser.parseInteger(bytes, start, end);
    return value == FastValueParser.FAILED
        ? Objects.requireNonNullElse(
            Longs.tryParse(new String(bytes, start, end - start, UTF_8)), value)
        : value;
  }
}
