package dev.keelson.planner.expression.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A line of a file in {@code reference/calls}, after the expansion of its choices.
 *
 * @param expression has {@code $1}, {@code $2} and so on for the {@code parameters}
 */
record CallTemplate(
    String expression, List<Parameter> parameters, List<Reference> references, boolean readsRows) {
  /** An equivalent {@code expression}, for the signatures in which {@code condition} is found. */
  record Reference(Dialect dialect, Pattern condition, String expression) {}

  private static final List<String> SCALAR_TOPICS =
      List.of("conditions", "numbers", "strings", "datetimes", "nested", "json");
  private static final Pattern CHOICE = Pattern.compile("\\{([^{}]*;[^{}]*)}");
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$([a-z_]+)");
  private static final Pattern ARGUMENT = Pattern.compile("\\$(\\d)");
  private static final Pattern REFERENCE = Pattern.compile("(\\w+)(?: if (.+?))?(?:: (.*))?");

  static List<CallTemplate> readTemplates() {
    return Stream.concat(
            SCALAR_TOPICS.stream().flatMap(topic -> readTopic(topic, false)),
            readTopic("aggregates", true))
        .toList();
  }

  private static Stream<CallTemplate> readTopic(String topic, boolean readsRows) {
    return ReferenceFiles.readLines("calls/" + topic + ".txt").stream()
        .flatMap(line -> expandChoices(line, 1))
        .map(line -> parseLine(line, readsRows));
  }

  private static Stream<String> expandChoices(String line, int choiceNumber) {
    Matcher choice = CHOICE.matcher(line);
    if (!choice.find()) {
      return Stream.of(line);
    }
    return Arrays.stream(choice.group(1).split(";", -1))
        .map(
            text ->
                (line.substring(0, choice.start()) + text + line.substring(choice.end()))
                    .replace("@" + choiceNumber, text))
        .flatMap(expanded -> expandChoices(expanded, choiceNumber + 1));
  }

  private static CallTemplate parseLine(String line, boolean readsRows) {
    List<String> parts = List.of(line.split(" => ", -1));
    List<Parameter> parameters = new ArrayList<>();
    String expression =
        PLACEHOLDER
            .matcher(parts.getFirst())
            .replaceAll(
                placeholder -> {
                  parameters.add(Parameter.getParameter(placeholder.group(1)));
                  return "\\$" + parameters.size();
                });
    return new CallTemplate(
        expression,
        parameters,
        parts.stream().skip(1).map(part -> parseReference(part, expression)).toList(),
        readsRows);
  }

  private static Reference parseReference(String text, String defaultExpression) {
    Matcher reference = REFERENCE.matcher(text);
    assertThat(reference.matches()).as(text).isTrue();
    return new Reference(
        Dialect.valueOf(reference.group(1).toUpperCase(Locale.ROOT)),
        Pattern.compile(Objects.requireNonNullElse(reference.group(2), "")),
        Objects.requireNonNullElse(reference.group(3), defaultExpression));
  }

  /**
   * Returns the default signature, and then each type in each position, in all positions of one
   * parameter, and in both positions of a call of two generic parameters. An operator on $operand
   * gets every pair of types.
   */
  List<List<DataType>> listCandidateSignatures() {
    Set<List<DataType>> signatures = new LinkedHashSet<>();
    signatures.add(createSignature(_ -> null));
    for (DataType type : Parameter.TYPES) {
      for (int index = 0; index < parameters.size(); index++) {
        int changedIndex = index;
        signatures.add(createSignature(other -> other == changedIndex ? type : null));
        signatures.add(
            createSignature(
                other -> parameters.get(other).equals(parameters.get(changedIndex)) ? type : null));
      }
      if (parameters.size() == 2 && parameters.stream().allMatch(CallTemplate::isGeneric)) {
        signatures.add(createSignature(index -> parameters.get(index).adaptType(type)));
      }
      if (parameters.size() == 2 && parameters.getFirst().name().equals("operand")) {
        Parameter.TYPES.forEach(other -> signatures.add(List.of(type, other)));
      }
    }
    return List.copyOf(signatures);
  }

  private static boolean isGeneric(Parameter parameter) {
    return parameter.texts().isEmpty() && parameter.conversion() == Parameter.Conversion.NONE;
  }

  private List<DataType> createSignature(IntFunction<@Nullable DataType> changedTypes) {
    return IntStream.range(0, parameters.size())
        .mapToObj(
            index ->
                Objects.requireNonNullElse(
                    changedTypes.apply(index), parameters.get(index).defaultType()))
        .toList();
  }

  /**
   * Returns a query of one row, whose column {@code r} is the result of {@code call}. An aggregate
   * or a window function reads all {@code rows}, which the column {@code k} numbers; the result of
   * a window function is that of the second row.
   */
  String createQuery(String call, List<List<String>> rows) {
    if (!readsRows) {
      return "SELECT %s AS r FROM (VALUES (1)) t(k)"
          .formatted(substituteArguments(call, rows.getFirst()));
    }
    String input =
        IntStream.range(0, rows.size())
            .mapToObj(
                row ->
                    "SELECT %d AS k".formatted(row + 1)
                        + IntStream.range(0, parameters.size())
                            .mapToObj(
                                index ->
                                    ", %s AS c%d".formatted(rows.get(row).get(index), index + 1))
                            .collect(Collectors.joining()))
            .collect(Collectors.joining(" UNION ALL "));
    String result = ARGUMENT.matcher(call).replaceAll("c$1");
    return call.contains(" OVER ")
        ? "SELECT r FROM (SELECT k, %s AS r FROM (%s) t) w WHERE k = %d"
            .formatted(result, input, Math.min(2, rows.size()))
        : "SELECT %s AS r FROM (%s) t".formatted(result, input);
  }

  static String substituteArguments(String call, List<String> arguments) {
    return ARGUMENT
        .matcher(call)
        .replaceAll(
            argument ->
                Matcher.quoteReplacement(arguments.get(Integer.parseInt(argument.group(1)) - 1)));
  }
}
