package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.json.MemberPrefix.Role;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableColumns;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks the syntax of objects, and stores the tokens of their fields. Each object has a slot. */
final class ObjectScanner {
  static final int NULL_LITERAL = LittleEndian.getInt("null".getBytes(UTF_8), 0);

  /** {@code conflictingName} is another spelling that an earlier member had. */
  private record InexactMember(String name, int valueStart, @Nullable String conflictingName) {}

  private final List<String> fieldNames;
  private final ValueNode[] fields;

  /** The depth of the members, which is 0 in a record. */
  private final int depth;

  private final MemberPrefixes prefixes;

  /** By field, the last member of the current object that matches it in another letter case. */
  private final @Nullable InexactMember[] inexactMembers;

  /** By field, a member of the current object that has a similar name and a value. */
  private final @Nullable String[] similarNames;

  private boolean hasInexactMembers;

  /** The slots of the records in which an undeclared member may hold an object. */
  private final BitSet nestingSlots = new BitSet();

  private int slotCount;
  private int slotCapacity = ValueNode.INITIAL_SLOT_COUNT;

  private ObjectScanner(
      List<Field> fields,
      DeclaredFields declaredFields,
      Function<Field, String> getColumnName,
      int depth) {
    this.fieldNames = fields.stream().map(Field::name).toList();
    this.fields =
        fields.stream()
            .map(
                field ->
                    ValueNode.createNode(
                        getColumnName.apply(field), field.type(), depth, declaredFields))
            .toArray(ValueNode[]::new);
    this.depth = depth;
    this.inexactMembers = new InexactMember[fields.size()];
    this.prefixes = new MemberPrefixes(fieldNames, this.fields, declaredFields);
    this.similarNames = new String[fields.size()];
  }

  static ObjectScanner createForRecords(List<Field> columns, DeclaredFields declaredColumns) {
    return new ObjectScanner(columns, declaredColumns, Field::name, 0);
  }

  static ObjectScanner createForRows(
      String columnName, List<Field> fields, int depth, DeclaredFields parent) {
    return new ObjectScanner(fields, parent.declareNestedFields(fields), _ -> columnName, depth);
  }

  ValueNode getField(int fieldIndex) {
    return fields[fieldIndex];
  }

  boolean hasMatchedField() {
    return prefixes.hasMatchedField();
  }

  List<String> listUnmatchedFields() {
    return prefixes.listUnmatchedFields();
  }

  /**
   * Returns the first slot from {@code startSlot} on whose record lacks a field that an undeclared
   * member may hold, or -1.
   */
  int findPossibleEnvelope(int startSlot) {
    for (int slot = startSlot; (slot = nestingSlots.nextSetBit(slot)) >= 0; slot++) {
      for (ValueNode field : fields) {
        if (field.tokens[slot] == Tokens.ABSENT) {
          return slot;
        }
      }
    }
    return -1;
  }

  MemberPrefix getObjectStart() {
    return prefixes.objectStart;
  }

  /** Returns the first slot of {@code count} further objects, in which all fields are absent. */
  int addSlots(int count) {
    slotCount += count;
    if (slotCount > slotCapacity) {
      growFields();
    }
    return slotCount - count;
  }

  private void growFields() {
    slotCapacity = slotCount + slotCount / 2;
    for (ValueNode field : fields) {
      field.ensureCapacity(slotCapacity);
    }
  }

  void convertValues(RecordGroup records) {
    for (ValueNode field : fields) {
      field.convertValues(records, slotCount);
    }
  }

  void clearSlots() {
    if (slotCount > 0) {
      for (ValueNode field : fields) {
        field.clearSlots(slotCount);
      }
      nestingSlots.clear();
      slotCount = 0;
      slotCapacity = ValueNode.INITIAL_SLOT_COUNT;
    }
  }

  /**
   * Scans the members that follow {@code previous} from {@code start} on, and returns the object's
   * end. The loop itself handles predicted members whose values are ASCII strings without escapes,
   * short unsigned integers or null.
   */
  int scanMembers(byte[] bytes, int start, int slot, MemberPrefix previous) {
    if (hasInexactMembers) {
      Arrays.fill(inexactMembers, null);
      Arrays.fill(similarNames, null);
      hasInexactMembers = false;
    }
    int offset = start;
    MemberPrefix prefix = previous;
    while (true) {
      MemberPrefix successor = prefix.successor;
      prefix =
          successor != null && successor.matches(bytes, offset)
              ? successor
              : prefixes.findPrefix(bytes, offset, prefix);
      int valueStart = offset + prefix.length;
      long word = LittleEndian.getLong(bytes, valueStart);
      long token = Tokens.ABSENT;
      if (!prefix.acceptsScalars) {
        if (prefix.role == Role.OBJECT_END) {
          if (hasInexactMembers) {
            scanInexactMembers(bytes, slot);
          }
          return valueStart;
        }
        if (prefix.role == Role.NESTED_FIELD && (int) word == NULL_LITERAL) {
          token = Tokens.NULL;
          offset = valueStart + Integer.BYTES;
        }
      } else if ((byte) word == '"') {
        offset = JsonScanner.skipPlainText(bytes, valueStart + 1);
        if (bytes[offset] == '"') {
          token = Tokens.createDelimited(valueStart + 1, offset++);
        }
      } else if ((int) word == NULL_LITERAL) {
        token = Tokens.NULL;
        offset = valueStart + Integer.BYTES;
      } else {
        offset = skipShortInteger(bytes, valueStart, word);
        if (offset != valueStart) {
          token = Tokens.createUnquoted(valueStart, offset);
        }
      }
      ValueNode field = prefix.field;
      if (token == Tokens.ABSENT || (field != null && field.tokens[slot] != Tokens.ABSENT)) {
        offset = scanMember(bytes, valueStart, slot, prefix);
      } else if (field != null) {
        field.tokens[slot] = token;
      }
    }
  }

  /**
   * Returns the end of an unsigned integer of up to 16 digits that directly precedes a comma or a
   * closing brace, and otherwise {@code start}. {@code word} has the bytes at {@code start}.
   */
  static int skipShortInteger(byte[] bytes, int start, long word) {
    int length = ByteSearch.getFirstIndex(ByteSearch.matchNonDigit(word));
    if (length == Long.BYTES) {
      long nextWord = LittleEndian.getLong(bytes, start + Long.BYTES);
      length += ByteSearch.getFirstIndex(ByteSearch.matchNonDigit(nextWord));
    }
    byte delimiter = bytes[start + length];
    boolean isValid = (delimiter == ',' || delimiter == '}') && ((byte) word != '0' || length == 1);
    return isValid ? start + length : start;
  }

  /** Scans any value of any member, and returns its end. */
  int scanMember(byte[] bytes, int valueStart, int slot, MemberPrefix prefix) {
    ValueNode field = prefix.field;
    if (field == null) {
      return skipMember(bytes, JsonScanner.skipWhitespace(bytes, valueStart), slot, prefix);
    }
    if (field.tokens[slot] != Tokens.ABSENT) {
      field.validateReplacedValue(bytes, field.tokens[slot]);
    }
    return field.scanValue(bytes, valueStart, slot);
  }

  private int skipMember(byte[] bytes, int valueStart, int slot, MemberPrefix prefix) {
    byte firstByte = bytes[valueStart];
    if (prefix.role == Role.UNDECLARED) {
      if (depth == 0
          && (firstByte == '{'
              || firstByte == '['
              || (RecordShapes.isObjectString(bytes, valueStart)
                  && DeclaredFields.isEnvelopeName(prefix.name)))) {
        nestingSlots.set(slot);
      }
    } else if (prefix.role == Role.INEXACT_FIELD) {
      if (!prefix.name.equalsIgnoreCase(fieldNames.get(prefix.inexactFieldIndexes[0]))) {
        if (firstByte != 'n') {
          addSimilarMember(prefix);
        }
      } else if (depth == 0 || firstByte != 'n') {
        // Inside a ROW, an inexact member that is null counts as absent.
        addInexactMember(prefix, valueStart);
      }
    }
    return JsonScanner.skipValue(bytes, valueStart, depth, true);
  }

  private void addSimilarMember(MemberPrefix prefix) {
    hasInexactMembers = true;
    for (int index : prefix.inexactFieldIndexes) {
      similarNames[index] = prefix.name;
    }
  }

  private void addInexactMember(MemberPrefix prefix, int valueStart) {
    if (depth == 0 && prefix.inexactFieldIndexes.length > 1) {
      throw TableColumns.createAmbiguityError(
          prefix.name,
          Arrays.stream(prefix.inexactFieldIndexes).mapToObj(fieldNames::get).toList());
    }
    hasInexactMembers = true;
    for (int index : prefix.inexactFieldIndexes) {
      InexactMember earlier = inexactMembers[index];
      String conflictingName = null;
      if (earlier != null) {
        conflictingName =
            earlier.name().equals(prefix.name) ? earlier.conflictingName() : earlier.name();
      }
      inexactMembers[index] = new InexactMember(prefix.name, valueStart, conflictingName);
    }
  }

  private void scanInexactMembers(byte[] bytes, int slot) {
    for (int index = 0; index < fields.length; index++) {
      InexactMember member = inexactMembers[index];
      if (member != null && fields[index].tokens[slot] == Tokens.ABSENT) {
        String conflictingName = member.conflictingName();
        if (conflictingName != null) {
          throw createAmbiguityError(index, List.of(conflictingName, member.name()));
        }
        fields[index].scanValue(bytes, member.valueStart(), slot);
      } else if (similarNames[index] instanceof String name
          && fields[index].tokens[slot] == Tokens.ABSENT) {
        String reason = DeclaredFields.describeSimilarName(fieldNames.get(index), name);
        throw depth == 0
            ? TextValues.createRecordError(reason)
            : fields[index].createColumnError(reason);
      }
    }
  }

  private KeelsonException createAmbiguityError(int fieldIndex, List<String> names) {
    KeelsonException error = TableColumns.createAmbiguityError(fieldNames.get(fieldIndex), names);
    return depth == 0 ? error : fields[fieldIndex].createColumnError(error.getMessage());
  }
}
