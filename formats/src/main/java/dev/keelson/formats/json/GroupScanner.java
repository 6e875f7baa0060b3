package dev.keelson.formats.json;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.VectorWarmUp;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.json.MemberPrefix.Role;
import org.jspecify.annotations.Nullable;

/**
 * Scans at most one object per record of a group, one member of all objects at a time. The
 * iterations of each loop are then independent and take the same branches, whereas in one object
 * each value starts where the previous one ends. An object whose next member differs from the
 * prediction is finished by the {@link ObjectScanner}.
 */
final class GroupScanner {
  // A method reference would load the vector class in a process that lacks its module.
  static final VectorWarmUp VECTOR_WARM_UP =
      new VectorWarmUp(
          20_000_000,
          VectorMemberScanner.VECTOR_BYTES * Byte.SIZE,
          () -> VectorMemberScanner.createSampleCall());

  private final ObjectScanner scanner;

  // By object. Once an object is finished, its position is the end of its record, where no prefix
  // matches. That is also the end of an object with an error.
  private final int[] recordIndexes = new int[RecordGroup.MAX_RECORD_COUNT];
  private final int[] positions = new int[RecordGroup.MAX_RECORD_COUNT];
  private final int[] ends = new int[RecordGroup.MAX_RECORD_COUNT];
  private final boolean[] isFinished = new boolean[RecordGroup.MAX_RECORD_COUNT];

  private final long[] unusedTokens = new long[RecordGroup.MAX_RECORD_COUNT];

  /** The objects whose current member is a ROW that the field's own scanner has received. */
  private final int[] parentIndexes = new int[RecordGroup.MAX_RECORD_COUNT];

  private int objectCount;
  private int openCount;
  private int firstSlot;

  GroupScanner(ObjectScanner scanner) {
    this.scanner = scanner;
  }

  void addObject(int recordIndex, int start) {
    recordIndexes[objectCount] = recordIndex;
    isFinished[objectCount] = false;
    positions[objectCount++] = start;
  }

  /**
   * Returns the end of an object of the last {@link #scanObjects}, by the order of their addition.
   */
  int getEnd(int objectIndex) {
    return ends[objectIndex];
  }

  /**
   * Scans the added objects, and returns the slot of the first. Each record ends with a zero byte.
   */
  int scanObjects(RecordGroup records) {
    firstSlot = scanner.addSlots(objectCount);
    openCount = objectCount;
    MemberPrefix previous = scanner.getObjectStart();
    while (openCount > 0) {
      MemberPrefix prefix = predictPrefix(records.getBytes(), previous);
      if (prefix == null) {
        for (int index = 0; index < objectCount; index++) {
          finishObject(records, index, previous);
        }
        break;
      }
      if (prefix.role == Role.OBJECT_END) {
        scanObjectEnds(records, previous, prefix);
      } else if (prefix.field instanceof RowNode row) {
        scanRows(records, previous, prefix, row);
      } else {
        scanValues(records, previous, prefix);
      }
      previous = prefix;
    }
    objectCount = 0;
    return firstSlot;
  }

  /**
   * Returns the probable successor of {@code previous}, or null if at most half of the objects are
   * open.
   */
  private @Nullable MemberPrefix predictPrefix(byte[] bytes, MemberPrefix previous) {
    if (2 * openCount <= objectCount + 1) {
      return null;
    }
    MemberPrefix former = previous.formerSuccessor;
    MemberPrefix prefix =
        former != null && former.matches(bytes, positions[findOpenObject()])
            ? former
            : previous.successor;
    return prefix == null || prefix.role == Role.INEXACT_FIELD ? null : prefix;
  }

  private void scanValues(RecordGroup records, MemberPrefix previous, MemberPrefix prefix) {
    byte[] bytes = records.getBytes();
    ValueNode field = prefix.field;
    long[] tokens = field == null ? unusedTokens : field.tokens;
    int slotShift = field == null ? 0 : firstSlot;
    // The loops would overwrite the tokens of a field that the objects repeat.
    boolean usesLoops = prefix.acceptsScalars && (field == null || !hasTokens(field));
    VectorMemberScanner vectors =
        usesLoops && VECTOR_WARM_UP.isReady(objectCount) ? prefix.findVectorScanner() : null;
    for (int index = 0; index < objectCount; ) {
      int nextIndex = index;
      byte firstByte = bytes[positions[index] + prefix.length];
      if (vectors != null && (firstByte == '"' || (firstByte >= '0' && firstByte <= '9'))) {
        nextIndex =
            firstByte == '"'
                ? vectors.scanPlainStrings(bytes, positions, index, objectCount, tokens, slotShift)
                : vectors.scanUnsignedNumbers(
                    bytes, positions, index, objectCount, tokens, slotShift);
      }
      if (usesLoops && nextIndex == index) {
        nextIndex =
            switch (firstByte) {
              case '"' -> scanPlainStrings(bytes, index, prefix, tokens, slotShift);
              case 'n' -> scanNulls(bytes, index, prefix, tokens, slotShift);
              default -> scanIntegers(bytes, index, prefix, tokens, slotShift);
            };
      }
      if (nextIndex == index) {
        scanOtherValue(records, nextIndex++, previous, prefix);
      }
      index = nextIndex;
    }
  }

  /** All open objects have had the same members, so the first of them stands for all. */
  private boolean hasTokens(ValueNode field) {
    return field.tokens[firstSlot + findOpenObject()] != Tokens.ABSENT;
  }

  private int findOpenObject() {
    int index = 0;
    while (isFinished[index]) {
      index++;
    }
    return index;
  }

  // The next three loops return the index of the first object that they cannot scan. They make no
  // calls, so that their variables stay in registers.

  private int scanPlainStrings(
      byte[] bytes, int startIndex, MemberPrefix prefix, long[] tokens, int slotShift) {
    int[] offsets = positions;
    int count = objectCount;
    for (int index = startIndex; index < count; index++) {
      int start = offsets[index] + prefix.length + 1;
      if (!prefix.matches(bytes, offsets[index]) || bytes[start - 1] != '"') {
        return index;
      }
      int end = JsonScanner.skipPlainText(bytes, start);
      if (bytes[end] != '"') {
        return index;
      }
      tokens[slotShift + index] = Tokens.createDelimited(start, end);
      offsets[index] = end + 1;
    }
    return count;
  }

  private int scanIntegers(
      byte[] bytes, int startIndex, MemberPrefix prefix, long[] tokens, int slotShift) {
    int[] offsets = positions;
    int count = objectCount;
    for (int index = startIndex; index < count; index++) {
      if (!prefix.matches(bytes, offsets[index])) {
        return index;
      }
      int start = offsets[index] + prefix.length;
      int end = ObjectScanner.skipShortInteger(bytes, start, LittleEndian.getLong(bytes, start));
      if (end == start) {
        return index;
      }
      tokens[slotShift + index] = Tokens.createUnquoted(start, end);
      offsets[index] = end;
    }
    return count;
  }

  private int scanNulls(
      byte[] bytes, int startIndex, MemberPrefix prefix, long[] tokens, int slotShift) {
    int[] offsets = positions;
    int count = objectCount;
    for (int index = startIndex; index < count; index++) {
      int start = offsets[index] + prefix.length;
      if (!prefix.matches(bytes, offsets[index])
          || LittleEndian.getInt(bytes, start) != ObjectScanner.NULL_LITERAL) {
        return index;
      }
      tokens[slotShift + index] = Tokens.NULL;
      offsets[index] = start + Integer.BYTES;
    }
    return count;
  }

  private void scanRows(
      RecordGroup records, MemberPrefix previous, MemberPrefix prefix, RowNode row) {
    byte[] bytes = records.getBytes();
    GroupScanner children = row.getGroupScanner();
    int childCount = 0;
    for (int index = 0; index < objectCount; ) {
      int start = positions[index] + prefix.length;
      if (bytes[start] == '{' && prefix.matches(bytes, positions[index])) {
        children.addObject(recordIndexes[index], start);
        parentIndexes[childCount++] = index++;
        continue;
      }
      int nextIndex = scanNulls(bytes, index, prefix, row.tokens, firstSlot);
      if (nextIndex == index) {
        scanOtherValue(records, nextIndex++, previous, prefix);
      }
      index = nextIndex;
    }
    int firstChildSlot = children.scanObjects(records);
    for (int child = 0; child < childCount; child++) {
      row.setFieldSlot(firstSlot + parentIndexes[child], firstChildSlot + child);
      positions[parentIndexes[child]] = children.getEnd(child);
    }
  }

  private void scanObjectEnds(RecordGroup records, MemberPrefix previous, MemberPrefix prefix) {
    for (int index = 0; index < objectCount; index++) {
      if (prefix.matches(records.getBytes(), positions[index])) {
        ends[index] = positions[index] + prefix.length;
      } else {
        finishObject(records, index, previous);
      }
    }
    openCount = 0;
  }

  private void scanOtherValue(
      RecordGroup records, int index, MemberPrefix previous, MemberPrefix prefix) {
    if (!prefix.matches(records.getBytes(), positions[index])) {
      finishObject(records, index, previous);
      return;
    }
    try {
      int valueStart = positions[index] + prefix.length;
      positions[index] =
          scanner.scanMember(records.getBytes(), valueStart, firstSlot + index, prefix);
    } catch (KeelsonException e) {
      failObject(records, index, e);
    }
  }

  /** Scans the members after {@code previous} of an object, unless it is finished. */
  private void finishObject(RecordGroup records, int index, MemberPrefix previous) {
    if (isFinished[index]) {
      return;
    }
    try {
      setEnd(
          records,
          index,
          scanner.scanMembers(records.getBytes(), positions[index], firstSlot + index, previous));
    } catch (KeelsonException e) {
      failObject(records, index, e);
    }
  }

  private void failObject(RecordGroup records, int index, KeelsonException error) {
    int recordEnd = records.getEnd(recordIndexes[index]);
    records.addError(recordIndexes[index], recordEnd, String.valueOf(error.getMessage()));
    setEnd(records, index, recordEnd);
  }

  private void setEnd(RecordGroup records, int index, int end) {
    ends[index] = end;
    positions[index] = records.getEnd(recordIndexes[index]);
    isFinished[index] = true;
    openCount--;
  }
}
