package dev.keelson.execution.expression.function.json;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.JsonScanner;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A JSON path of member and index steps, such as {@code $.items[0]."unit price"}. */
final class JsonPath {
  private static final Pattern ROOT = Pattern.compile("\\s*(?:(?:lax|strict)\\s+)?\\$");
  private static final Pattern STEP =
      Pattern.compile(
          "\\.([^.\\[\"*\\s]+)|\\.\"([^\"]*)\"|\\['([^']*)']|\\[\"([^\"]*)\"]|\\[(\\d{1,9})]");
  private static final Pattern OPERATOR = Pattern.compile("[?()<>=]");
  private static final int INDEX_GROUP = 5;

  /** A member name, or an array index if {@code name} is null. */
  private static final class Step {
    final byte @Nullable [] name;
    final int index;

    Step(@Nullable String name, int index) {
      this.name = name == null ? null : name.getBytes(StandardCharsets.UTF_8);
      this.index = index;
    }
  }

  private final List<Step> steps = new ArrayList<>();
  private final ByteWriter memberName = new ByteWriter(64);

  /** Unless {@code acceptsAnyName}, an unquoted name with a filter or a method call is invalid. */
  JsonPath(String text, boolean acceptsAnyName) {
    Matcher matcher = ROOT.matcher(text);
    int position = matcher.lookingAt() ? matcher.end() : -1;
    matcher.usePattern(STEP);
    while (position >= 0 && position < text.length()) {
      position = matcher.region(position, text.length()).lookingAt() ? matcher.end() : -1;
      for (int group = 1; position >= 0 && group <= INDEX_GROUP; group++) {
        String value = matcher.group(group);
        if (value != null && group == 1 && !acceptsAnyName && OPERATOR.matcher(value).find()) {
          position = -1;
        } else if (value != null) {
          steps.add(
              group == INDEX_GROUP ? new Step(null, Integer.parseInt(value)) : new Step(value, 0));
        }
      }
    }
    if (position < 0) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The JSON path is '%s'; expected $ followed by steps such as .name or [0]"
              .formatted(text));
    }
  }

  /** Returns the offset of the value in the valid document {@code bytes}, or -1. */
  int findValue(byte[] bytes) {
    int offset = JsonScanner.skipWhitespace(bytes, 0);
    for (int index = 0; index < steps.size() && offset >= 0; index++) {
      Step step = steps.get(index);
      offset =
          step.name == null
              ? findElement(bytes, offset, step.index)
              : findMember(bytes, offset, step.name);
    }
    return offset;
  }

  /** Skips a value and the comma after it. */
  static int skipEntry(byte[] bytes, int start) {
    int end = JsonScanner.skipWhitespace(bytes, JsonScanner.skipValue(bytes, start, 0));
    return bytes[end] == ',' ? JsonScanner.skipWhitespace(bytes, end + 1) : end;
  }

  private int findMember(byte[] bytes, int start, byte[] name) {
    int offset = bytes[start] == '{' ? JsonScanner.skipWhitespace(bytes, start + 1) : -1;
    while (offset >= 0 && bytes[offset] == '"') {
      int nameEnd = JsonScanner.skipString(bytes, offset);
      int valueStart = JsonScanner.skipSymbol(bytes, nameEnd, ':', "a colon");
      // An escape is longer than its character.
      if (nameEnd - offset - 2 >= name.length) {
        JsonScanner.unescapeString(bytes, offset, nameEnd, memberName);
        if (Arrays.equals(memberName.getArray(), 0, memberName.getSize(), name, 0, name.length)) {
          return valueStart;
        }
      }
      offset = skipEntry(bytes, valueStart);
    }
    return -1;
  }

  private static int findElement(byte[] bytes, int start, int index) {
    if (bytes[start] != '[') {
      return -1;
    }
    int offset = JsonScanner.skipWhitespace(bytes, start + 1);
    for (int position = 0; position < index && bytes[offset] != ']'; position++) {
      offset = skipEntry(bytes, offset);
    }
    return bytes[offset] == ']' ? -1 : offset;
  }
}
