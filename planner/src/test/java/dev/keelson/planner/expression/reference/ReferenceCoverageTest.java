package dev.keelson.planner.expression.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import dev.keelson.planner.expression.FunctionAliases;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInFunction;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionDeclaration;
import dev.keelson.testservices.ProjectFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Fails for a function that {@link FunctionReferenceTest} omits, and an undocumented difference.
 */
class ReferenceCoverageTest {
  private static final Pattern CALL_START = Pattern.compile("(\\w+)\\(");
  private static final Pattern ALIAS = Pattern.compile("(?m)^(\\w+)(?:\\((.*?)\\))?[A-Z ]* => ");

  /** What a template contains for each registered name that is not written as a call. */
  private static final Map<String, String> SYNTAX_BY_NAME =
      ReferenceFiles.readLines("operators.txt").stream()
          .map(line -> line.split(" => ", 2))
          .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));

  private static final List<String> EXPRESSIONS =
      CallTemplate.readTemplates().stream()
          .flatMap(template -> FunctionReferenceTest.listSpellings(template.expression()).stream())
          .toList();

  private record Call(String name, List<String> arguments) {}

  private static final List<Call> CALLS =
      EXPRESSIONS.stream()
          .flatMap(
              expression ->
                  CALL_START
                      .matcher(expression)
                      .results()
                      .map(
                          start ->
                              new Call(
                                  start.group(1),
                                  splitArguments(expression.substring(start.end())))))
          .toList();

  @Test
  void comparesEveryRegisteredNameAndArgumentCount() {
    List<String> missingCalls = new ArrayList<>();
    for (BuiltInFunction function :
        Iterables.<BuiltInFunction>concat(
            List.of(BuiltInScalar.values()), List.of(BuiltInAggregate.values()))) {
      for (String name : function.getSqlNames()) {
        String syntax = SYNTAX_BY_NAME.get(name);
        if (syntax == null
            ? !hasCall(name, _ -> true)
            : EXPRESSIONS.stream().noneMatch(expression -> expression.contains(syntax))) {
          missingCalls.add(name);
        }
      }
      FunctionDeclaration declaration = function.getDeclaration();
      if (declaration.getSyntax() == FunctionDeclaration.Syntax.CALL) {
        IntStream.rangeClosed(declaration.getMinArgumentCount(), declaration.getMaxArgumentCount())
            .limit(2)
            .filter(
                count ->
                    !hasCall(
                        function.name(),
                        arguments ->
                            Math.min(arguments.size(), declaration.getMinArgumentCount() + 1)
                                == count))
            .forEach(count -> missingCalls.add("%s with %d arguments".formatted(function, count)));
      }
    }
    assertThat(missingCalls).as("functions without a template in reference/calls").isEmpty();
  }

  @Test
  void comparesEveryAliasDefinition() throws IOException {
    List<MatchResult> aliases =
        ALIAS
            .matcher(
                Resources.toString(
                    FunctionAliases.class.getResource("function_aliases.txt"), UTF_8))
            .results()
            .toList();

    assertThat(aliases)
        .isNotEmpty()
        .filteredOn(
            alias ->
                !hasCall(
                    alias.group(1),
                    arguments ->
                        alias.group(2) == null
                            || matchesParameters(arguments, splitArguments(alias.group(2) + ")"))))
        .map(MatchResult::group)
        .as("aliases without a template in reference/calls")
        .isEmpty();
  }

  @Test
  void documentsEveryDifference() {
    List<String> lines = ReferenceFiles.readLines("differences.txt");
    String documentation = ProjectFiles.readDocumentation();

    assertThat(lines.getFirst()).startsWith("> ");
    assertThat(lines)
        .filteredOn(line -> line.startsWith("> ") && !documentation.contains(line.substring(2)))
        .as("quotations that no page in docs has")
        .isEmpty();
  }

  private static boolean hasCall(String name, Predicate<List<String>> acceptsArguments) {
    return CALLS.stream()
        .anyMatch(
            call -> call.name().equalsIgnoreCase(name) && acceptsArguments.test(call.arguments()));
  }

  private static boolean matchesParameters(List<String> arguments, List<String> parameters) {
    return arguments.size() == parameters.size()
        && IntStream.range(0, arguments.size())
            .allMatch(
                index ->
                    parameters.get(index).startsWith("$")
                        || parameters.get(index).equals(arguments.get(index)));
  }

  /** Returns the arguments in {@code text}, which follows the opening parenthesis of a call. */
  private static List<String> splitArguments(String text) {
    List<String> arguments = new ArrayList<>();
    int start = 0;
    for (int index = 0, depth = 0; depth >= 0; index++) {
      char character = text.charAt(index);
      depth += character == '(' || character == '[' ? 1 : 0;
      depth -= character == ')' || character == ']' ? 1 : 0;
      if ((depth == 0 && character == ',') || (depth < 0 && index > 0)) {
        arguments.add(text.substring(start, index).strip());
        start = index + 1;
      }
    }
    return arguments;
  }
}
