package dev.keelson.execution.expression.function.trino;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.FunctionLimitException;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one part of a JSON text. Unlike JSON_VALUE, it ignores what follows that part, and a step
 * names either a member or an index.
 */
final class JsonSelection {
  private static final Pattern STEP =
      Pattern.compile("\\.([\\p{L}\\p{Nd}_:]+)|\\[([\\p{L}\\p{Nd}_]+)]|\\[\"([^\"\\\\]*)\"]");

  private JsonSelection() {}

  /**
   * The arguments are the text, the path, and what to return: {@code scalar}, {@code json}, {@code
   * size} or {@code length}.
   */
  static Kernel bindFunction(CallSignature call) {
    ArgumentCache<List<String>> paths = new ArgumentCache<>(call, 1, JsonSelection::parsePath);
    String mode = call.getConstantString(2);
    return RowKernels.writeRows(
        call.resultType(),
        (arguments, row, output) -> {
          List<String> steps = paths.getValue(arguments, row);
          try (JsonParser parser =
              JsonCasts.JSON.createParser(RowKernels.getString(arguments[0], row))) {
            ColumnValues.appendObject(
                output,
                call.resultType(),
                findValue(parser, steps) ? readValue(parser, mode) : null);
          } catch (StreamConstraintsException e) {
            throw new FunctionLimitException(
                "A JSON text exceeds a limit: " + e.getOriginalMessage(), e);
          } catch (IOException _) {
            output.appendNull();
          }
        });
  }

  private static List<String> parsePath(String path) {
    List<String> steps = new ArrayList<>();
    Matcher step = STEP.matcher(path);
    int offset = path.startsWith("$") ? 1 : -1;
    while (offset > 0 && step.region(offset, path.length()).lookingAt()) {
      steps.add(
          IntStream.rangeClosed(1, 3)
              .mapToObj(step::group)
              .filter(Objects::nonNull)
              .findFirst()
              .orElseThrow());
      offset = step.end();
    }
    if (offset != path.length()) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The JSON path is '%.100s'; expected $ followed by steps such as .name, [0] or [\"a b\"]"
              .formatted(path));
    }
    return steps;
  }

  private static boolean findValue(JsonParser parser, List<String> steps) throws IOException {
    boolean isFound = parser.nextToken() != null;
    for (int index = 0; isFound && index < steps.size(); index++) {
      isFound = parser.currentToken().isStructStart() && findChild(parser, steps.get(index));
    }
    return isFound;
  }

  private static boolean findChild(JsonParser parser, String step) throws IOException {
    Integer expectedIndex = parser.isExpectedStartArrayToken() ? Ints.tryParse(step) : null;
    for (int index = 0; !parser.nextToken().isStructEnd(); index++) {
      boolean isMatch = expectedIndex != null && index == expectedIndex;
      if (parser.hasToken(JsonToken.FIELD_NAME)) {
        isMatch = parser.currentName().equals(step);
        parser.nextToken();
      }
      if (isMatch) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }

  private static @Nullable Object readValue(JsonParser parser, String mode) throws IOException {
    JsonToken token = parser.currentToken();
    return switch (mode) {
      case "scalar" ->
          token.isScalarValue() && token != JsonToken.VALUE_NULL ? parser.getText() : null;
      case "json" -> JsonCasts.generateText(json -> json.copyCurrentStructure(parser));
      case "size" -> token.isStructStart() ? countChildren(parser) : 0L;
      default -> token == JsonToken.START_ARRAY ? countChildren(parser) : null;
    };
  }

  private static long countChildren(JsonParser parser) throws IOException {
    long count = 0;
    for (; !parser.nextValue().isStructEnd(); count++) {
      parser.skipChildren();
    }
    return count;
  }
}
