package dev.keelson.formats.json;

import dev.keelson.columnar.BytesDictionary;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.json.MemberPrefix.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The prefixes that the objects of one column, or the records, have had. */
final class MemberPrefixes {
  private static final int MAX_PREFIX_COUNT = 1024;

  /** The predecessor of the first prefix of each object. */
  final MemberPrefix objectStart =
      new MemberPrefix(BufferPool.EMPTY_BUFFER, 0, 0, Role.UNUSED, "", null);

  private final List<String> fieldNames;
  private final ValueNode[] fields;
  private final BytesDictionary prefixIndexes =
      new BytesDictionary(MAX_PREFIX_COUNT, MAX_PREFIX_COUNT * MemberPrefix.MAX_LENGTH);
  private final List<MemberPrefix> prefixes = new ArrayList<>();
  private final DeclaredFields declaredFields;
  private final BitSet matchedFields = new BitSet();
  private boolean hasUndeclaredMember;

  MemberPrefixes(List<String> fieldNames, ValueNode[] fields, DeclaredFields declaredFields) {
    this.declaredFields = declaredFields;
    this.fieldNames = fieldNames;
    this.fields = fields;
  }

  /** Returns whether a member has had the name of a field, in any letter case. */
  boolean hasMatchedField() {
    return !matchedFields.isEmpty();
  }

  /** Returns the fields that no object has had, if one had an undeclared member. */
  List<String> listUnmatchedFields() {
    return IntStream.range(0, fields.length)
        .filter(index -> hasUndeclaredMember && !matchedFields.get(index))
        .mapToObj(fieldNames::get)
        .toList();
  }

  /** Returns the prefix at {@code start}, which is not the successor of {@code previous}. */
  MemberPrefix findPrefix(byte[] bytes, int start, MemberPrefix previous) {
    MemberPrefix former = previous.formerSuccessor;
    if (former != null && former.matches(bytes, start)) {
      return setSuccessor(previous, former);
    }
    boolean isFirst = previous == objectStart;
    int nameStart =
        isFirst
            ? JsonScanner.skipSymbol(bytes, start, '{', "one object per record")
            : JsonScanner.skipWhitespace(bytes, start);
    int end = nameStart + 1;
    if (bytes[nameStart] != '}') {
      if (!isFirst) {
        nameStart = JsonScanner.skipSymbol(bytes, nameStart, ',', "a comma or a closing brace");
      }
      end = JsonScanner.skipSymbol(bytes, JsonScanner.skipString(bytes, nameStart), ':', "a colon");
    }
    int index =
        end - start > MemberPrefix.MAX_LENGTH
            ? BytesDictionary.FULL
            : prefixIndexes.intern(bytes, start, end);
    if (index == BytesDictionary.FULL) {
      return createPrefix(bytes, start, end, nameStart);
    }
    if (index == prefixes.size()) {
      prefixes.add(createPrefix(bytes, start, end, nameStart));
    }
    return setSuccessor(previous, prefixes.get(index));
  }

  private static MemberPrefix setSuccessor(MemberPrefix previous, MemberPrefix successor) {
    previous.formerSuccessor = previous.successor;
    previous.successor = successor;
    return successor;
  }

  private MemberPrefix createPrefix(byte[] bytes, int start, int end, int nameStart) {
    if (bytes[nameStart] == '}') {
      return new MemberPrefix(bytes, start, end, Role.OBJECT_END, "", null);
    }
    int nameEnd = JsonScanner.skipString(bytes, nameStart);
    String name = Tokens.getText(bytes, Tokens.createString(bytes, nameStart, nameEnd));
    int fieldIndex = fieldNames.indexOf(name);
    if (fieldIndex >= 0) {
      matchedFields.set(fieldIndex);
      ValueNode field = fields[fieldIndex];
      Role role = field instanceof ScalarNode ? Role.SCALAR_FIELD : Role.NESTED_FIELD;
      return new MemberPrefix(bytes, start, end, role, name, field);
    }
    boolean isDeclared = declaredFields.isDeclared(name);
    int[] inexactIndexes =
        IntStream.range(0, fields.length)
            .filter(
                index ->
                    isDeclared
                        ? name.equalsIgnoreCase(fieldNames.get(index))
                        : declaredFields.isSimilarName(fieldNames.get(index), name))
            .toArray();
    if (isDeclared) {
      Arrays.stream(inexactIndexes).forEach(matchedFields::set);
    }
    hasUndeclaredMember |= !isDeclared;
    Role role =
        inexactIndexes.length > 0 ? Role.INEXACT_FIELD : isDeclared ? Role.UNUSED : Role.UNDECLARED;
    return new MemberPrefix(bytes, start, end, role, name, null, inexactIndexes);
  }
}
