package dev.keelson.planner.script;

import dev.keelson.planner.script.Token.Kind;
import dev.keelson.spi.option.SqlDialect;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The extent of one token in a script. Finding it never fails, so it also serves a shell whose
 * input is incomplete. {@link Lexer} validates lexemes and gives them their values.
 *
 * @param isClosed false for quoted text or a comment that lacks its closing delimiter, and so
 *     extends to the script's end
 */
public record Lexeme(Kind kind, String text, int start, boolean isClosed) {
  /** Returns the lexemes of {@code script} other than white space and comments. */
  public static List<Lexeme> listLexemes(String script) {
    return streamLexemes(script, SqlDialect.KEELSON).toList();
  }

  /** Like {@link #listLexemes}, on demand. In Trino's dialect, comments do not nest. */
  public static Stream<Lexeme> streamLexemes(String script, SqlDialect dialect) {
    Lexeme end = new Lexeme(Kind.END, "", script.length(), true);
    return Stream.iterate(
            new Lexeme(Kind.TRIVIA, "", 0, true),
            lexeme -> lexeme.kind != Kind.END,
            lexeme ->
                lexeme.getEnd() == script.length()
                    ? end
                    : readLexeme(script, lexeme.getEnd(), dialect))
        .filter(lexeme -> lexeme.kind != Kind.TRIVIA);
  }

  static Lexeme readLexeme(String script, int start, SqlDialect dialect) {
    char first = script.charAt(start);
    if (first == '\'' || first == '"' || first == '`') {
      return createDelimited(
          first == '\'' ? Kind.STRING : Kind.QUOTED_IDENTIFIER,
          script,
          start,
          findQuotedEnd(script, start));
    }
    if (script.startsWith("/*", start)) {
      int firstEnd = dialect == SqlDialect.TRINO ? script.indexOf("*/", start + 2) : -1;
      return createDelimited(
          Kind.TRIVIA,
          script,
          start,
          firstEnd >= 0 ? OptionalInt.of(firstEnd + 2) : BlockComments.findEnd(script, start));
    }
    if (script.startsWith("--", start)) {
      return readWhile(
          Kind.TRIVIA, script, start, character -> character != '\n' && character != '\r');
    }
    if (Character.isWhitespace(first)) {
      return readWhile(Kind.TRIVIA, script, start, Character::isWhitespace);
    }
    return isWordPart(first)
        ? readWhile(Kind.WORD, script, start, Lexeme::isWordPart)
        : readWhile(Kind.SYMBOL, script, start, _ -> false);
  }

  public int getEnd() {
    return start + text.length();
  }

  /** Returns whether this is the keyword or symbol {@code expectedText}. */
  public boolean matches(String expectedText) {
    return text.equalsIgnoreCase(expectedText);
  }

  /** Returns the text without its quotes. */
  public String getValue() {
    if (!isClosed || (kind != Kind.STRING && kind != Kind.QUOTED_IDENTIFIER)) {
      return text;
    }
    String quote = text.substring(0, 1);
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }

  /**
   * Returns whether the string at {@code start} has the prefix E, which enables backslash escapes.
   */
  static boolean isEscapeString(String script, int start) {
    return script.regionMatches(true, start - 1, "E'", 0, 2)
        && (start == 1 || !isWordPart(script.charAt(start - 2)));
  }

  private static OptionalInt findQuotedEnd(String script, int start) {
    char quote = script.charAt(start);
    boolean hasEscapes = isEscapeString(script, start);
    for (int offset = start + 1; offset < script.length(); offset++) {
      char character = script.charAt(offset);
      if (character == quote
          && (offset + 1 == script.length() || script.charAt(offset + 1) != quote)) {
        return OptionalInt.of(offset + 1);
      }
      if (character == quote || (hasEscapes && character == '\\')) {
        offset++;
      }
    }
    return OptionalInt.empty();
  }

  private static Lexeme createDelimited(Kind kind, String script, int start, OptionalInt end) {
    return new Lexeme(
        kind, script.substring(start, end.orElse(script.length())), start, end.isPresent());
  }

  /** The lexeme has at least one character. */
  private static Lexeme readWhile(Kind kind, String script, int start, IntPredicate isPart) {
    int end = start + 1;
    while (end < script.length() && isPart.test(script.charAt(end))) {
      end++;
    }
    return new Lexeme(kind, script.substring(start, end), start, true);
  }

  private static boolean isWordPart(int character) {
    return Character.isLetterOrDigit(character) || character == '_' || character == '$';
  }
}
