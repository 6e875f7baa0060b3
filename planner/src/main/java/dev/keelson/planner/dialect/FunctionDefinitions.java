package dev.keelson.planner.dialect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import dev.keelson.parser.query.QueryParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The functions of Trino's dialect. It has no others. */
public final class FunctionDefinitions {
  private static final Pattern LINE =
      Pattern.compile("(aggregate )?([^(]+)\\((.*?)\\)(?:: (.*?))? => (.*)");
  private static final Map<String, List<FunctionDefinition>> DEFINITIONS_BY_NAME =
      readDefinitions();

  private FunctionDefinitions() {}

  private static Map<String, List<FunctionDefinition>> readDefinitions() {
    try {
      return Resources.toString(
              Resources.getResource(FunctionDefinitions.class, "trino_functions.txt"), UTF_8)
          .replace("\n  ", " ")
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .flatMap(FunctionDefinitions::parseLine)
          .collect(
              Collectors.groupingBy(FunctionDefinition::name, TreeMap::new, Collectors.toList()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<FunctionDefinition> parseLine(String text) {
    Matcher line = LINE.matcher(text);
    Preconditions.checkArgument(line.matches(), "the definition '%s' is malformed", text);
    String parameterText = line.group(3);
    List<TypeSyntax> parameters =
        TypeSyntax.parseTypes(parameterText.replace(FunctionDefinition.VARIADIC_SUFFIX, ""));
    String resultText = Strings.nullToEmpty(line.group(4));
    Optional<TypeSyntax> resultType = TypeSyntax.parseTypes(resultText).stream().findFirst();
    return Splitter.on(", ")
        .splitToStream(line.group(2))
        .map(
            name -> {
              String body = line.group(5).replace("{name}", name);
              return new FunctionDefinition(
                  name,
                  parameterText,
                  parameters,
                  resultText,
                  resultType,
                  line.group(1) != null,
                  body,
                  Suppliers.memoize(
                      () -> QueryParser.parseExpression(TrinoSyntax.rewriteText(body))));
            });
  }

  /**
   * Returns the definitions of the lower-case {@code name}, in the order in which they are tried.
   */
  static List<FunctionDefinition> listDefinitions(String name) {
    return DEFINITIONS_BY_NAME.getOrDefault(name, List.of());
  }

  /**
   * Returns the name, the result type, the parameters and the kind of each signature that is no
   * operator.
   */
  public static List<List<String>> describeFunctions() {
    return DEFINITIONS_BY_NAME.values().stream()
        .flatMap(List::stream)
        .filter(definition -> definition.name().matches("[a-z]\\w*"))
        .map(
            definition ->
                List.of(
                    definition.name(),
                    definition.resultText(),
                    definition.parameterText(),
                    definition.isAggregate() ? "aggregate" : "scalar"))
        .toList();
  }
}
