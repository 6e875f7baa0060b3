package dev.keelson.execution.expression.function;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.util.ArrayList;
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
  private static final int INDEX_GROUP = 5;

  /** A member name, or an array index if {@code name} is null. */
  private record Step(@Nullable String name, int index) {}

  private final List<Step> steps = new ArrayList<>();

  JsonPath(String text) {
    Matcher matcher = ROOT.matcher(text);
    int position = matcher.lookingAt() ? matcher.end() : -1;
    matcher.usePattern(STEP);
    while (position >= 0 && position < text.length()) {
      position = matcher.region(position, text.length()).lookingAt() ? matcher.end() : -1;
      for (int group = 1; position >= 0 && group <= INDEX_GROUP; group++) {
        String value = matcher.group(group);
        if (value != null) {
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

  /** Moves a new parser to the first token of the value, and returns false if there is none. */
  boolean seekValue(JsonParser parser) throws IOException {
    if (parser.nextToken() == null) {
      return false;
    }
    for (Step step : steps) {
      if (!(step.name() == null
          ? seekElement(parser, step.index())
          : seekMember(parser, step.name()))) {
        return false;
      }
    }
    return true;
  }

  private static boolean seekMember(JsonParser parser, String name) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      return false;
    }
    for (String member = parser.nextFieldName(); member != null; member = parser.nextFieldName()) {
      parser.nextToken();
      if (member.equals(name)) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }

  private static boolean seekElement(JsonParser parser, int index) throws IOException {
    if (!parser.isExpectedStartArrayToken()) {
      return false;
    }
    for (int position = 0; parser.nextToken() != JsonToken.END_ARRAY; position++) {
      if (position == index) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }
}
