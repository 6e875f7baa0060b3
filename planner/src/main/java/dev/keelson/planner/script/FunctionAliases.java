package dev.keelson.planner.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.keelson.planner.script.Token.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Expands the functions of {@code function_aliases.txt}. It works on tokens, because Calcite's
 * parser gives several of these names a syntax of its own.
 */
public final class FunctionAliases {
  /** The parameters are null if the alias only renames the function. */
  private record Alias(
      String name, @Nullable List<String> parameters, boolean isWindow, String definition) {}

  private static final Pattern LINE = Pattern.compile("(\\w+)(?:\\((.*?)\\))?( OVER)? => (.*)");
  private static final Map<String, List<Alias>> ALIASES = readAliases();

  /**
   * The keywords that an expression may follow. After another word, a name is an alias or a type.
   */
  private static final Set<String> EXPRESSION_PREFIXES =
      Set.of(
          """
          SELECT DISTINCT ALL WHERE ON BY HAVING QUALIFY AND OR NOT CASE WHEN THEN ELSE BETWEEN LIKE \
          ILIKE RLIKE REGEXP FROM FOR IN KEY VALUE VALUES ZONE DIV"""
              .split(" ", 0));

  private static final Set<String> NAME_PREFIXES = Set.of(")", ".");

  private FunctionAliases() {}

  private static Map<String, List<Alias>> readAliases() {
    try {
      return Resources.readLines(
              Resources.getResource(FunctionAliases.class, "function_aliases.txt"), UTF_8)
          .stream()
          .map(LINE::matcher)
          .filter(Matcher::matches)
          .map(
              line ->
                  new Alias(
                      line.group(1),
                      line.group(2) == null
                          ? null
                          : Splitter.on(", ").omitEmptyStrings().splitToList(line.group(2)),
                      line.group(3) != null,
                      line.group(4)))
          .collect(Collectors.groupingBy(Alias::name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static boolean isAlias(String name) {
    return ALIASES.containsKey(name.toLowerCase(Locale.ROOT));
  }

  /** Returns whether the token at {@code index} is the name in a function call. */
  static boolean isCall(List<Token> tokens, int index) {
    if (index == 0
        || tokens.get(index).kind() != Kind.WORD
        || !Tokens.isAt(tokens, index + 1, "(")) {
      return false;
    }
    Token previous = tokens.get(index - 1);
    int end = Tokens.skipElement(tokens, index + 1);
    return (previous.kind() == Kind.SYMBOL
            ? !Tokens.isWordIn(previous, NAME_PREFIXES)
            : Tokens.isWordIn(previous, EXPRESSION_PREFIXES))
        && tokens.get(end - 1).matches(")")
        && !Tokens.isAt(tokens, end, "AS", "(");
  }

  /** Replaces the call at {@code index} by its definition, and returns whether it has one. */
  static boolean expandCall(List<Token> tokens, int index) {
    Token name = tokens.get(index);
    int callEnd = Tokens.skipElement(tokens, index + 1);
    int filterEnd = skipClause(tokens, callEnd, "FILTER");
    int end = skipClause(tokens, filterEnd, "OVER");
    boolean isWindow = end > filterEnd || Tokens.isAt(tokens, callEnd, "IGNORE", "NULLS", "OVER");
    List<List<Token>> arguments = Tokens.splitArguments(tokens.subList(index + 2, callEnd - 1));
    for (Alias alias : ALIASES.getOrDefault(name.value().toLowerCase(Locale.ROOT), List.of())) {
      List<String> parameters = alias.parameters();
      if (parameters == null) {
        tokens.set(index, Tokens.createTokens(alias.definition(), name).getFirst());
        return true;
      }
      if ((isWindow || !alias.isWindow()) && matchesArguments(parameters, arguments)) {
        Map<String, List<Token>> values = new HashMap<>();
        parameters.forEach(
            parameter -> values.put("$" + (values.size() + 1), arguments.get(values.size())));
        values.put("$clauses", tokens.subList(callEnd, end));
        List<Token> definition = Tokens.fillTemplate(alias.definition(), name, values);
        tokens.subList(index, alias.definition().contains("$clauses") ? end : callEnd).clear();
        tokens.addAll(index, definition);
        return true;
      }
    }
    return false;
  }

  private static int skipClause(List<Token> tokens, int index, String keyword) {
    return Tokens.isAt(tokens, index, keyword) ? Tokens.skipElement(tokens, index + 1) : index;
  }

  private static boolean matchesArguments(List<String> parameters, List<List<Token>> arguments) {
    return parameters.size() == arguments.size()
        && IntStream.range(0, arguments.size())
            .allMatch(
                index ->
                    parameters.get(index).startsWith("$")
                        || (arguments.get(index).size() == 1
                            && arguments.get(index).getFirst().matches(parameters.get(index))));
  }
}
