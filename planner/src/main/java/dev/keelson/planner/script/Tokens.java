package dev.keelson.planner.script;

import dev.keelson.planner.script.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Inspects and creates the tokens of a query, each of which has its trailing white space. */
final class Tokens {
  private Tokens() {}

  /** Returns the tokens of {@code text}, which errors locate at {@code position}. */
  static List<Token> createTokens(String text, Token position) {
    return new TokenCursor(Lexer.readTokens(text + " ", _ -> Optional.empty()))
        .readStatementTokens().stream()
            .map(
                token ->
                    new Token(
                        token.kind(),
                        token.value(),
                        token.sqlText(),
                        position.line(),
                        position.column()))
            .toList();
  }

  /** Returns whether the tokens from {@code index} on are these keywords or symbols. */
  static boolean isAt(List<Token> tokens, int index, String... texts) {
    return index >= 0
        && index + texts.length <= tokens.size()
        && IntStream.range(0, texts.length)
            .allMatch(offset -> tokens.get(index + offset).matches(texts[offset]));
  }

  /** Returns whether {@code token} is one of the upper-case keywords or symbols {@code words}. */
  static boolean isWordIn(Token token, Set<String> words) {
    return (token.kind() == Kind.WORD || token.kind() == Kind.SYMBOL)
        && words.contains(token.value().toUpperCase(Locale.ROOT));
  }

  /** Returns the index after the token at {@code index}, or after the brackets that it opens. */
  static int skipElement(List<Token> tokens, int index) {
    int end = index;
    int depth = 0;
    while (end < tokens.size() && (end == index || depth > 0)) {
      Token token = tokens.get(end++);
      depth += token.matches("(") || token.matches("[") ? 1 : 0;
      depth -= token.matches(")") || token.matches("]") ? 1 : 0;
    }
    return end;
  }

  /** Splits {@code tokens} at the commas outside brackets. */
  static List<List<Token>> splitArguments(List<Token> tokens) {
    List<List<Token>> arguments = new ArrayList<>();
    int start = 0;
    for (int index = 0; index < tokens.size(); index = skipElement(tokens, index)) {
      if (tokens.get(index).matches(",")) {
        arguments.add(tokens.subList(start, index));
        start = index + 1;
      }
    }
    if (!tokens.isEmpty()) {
      arguments.add(tokens.subList(start, tokens.size()));
    }
    return arguments;
  }

  /** Returns the tokens of {@code template}, with each {@code $name} replaced by its value. */
  static List<Token> fillTemplate(
      String template, Token position, Map<String, List<Token>> values) {
    List<Token> result = new ArrayList<>();
    for (Token token : createTokens(template, position)) {
      List<Token> value = token.kind() == Kind.WORD ? values.get(token.value()) : null;
      if (value == null) {
        result.add(token);
      } else if (!value.isEmpty()) {
        result.addAll(value.subList(0, value.size() - 1));
        result.add(value.getLast().withSqlText(value.getLast().sqlText() + " "));
      }
    }
    return result;
  }
}
