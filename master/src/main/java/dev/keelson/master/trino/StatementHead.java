package dev.keelson.master.trino;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.script.Lexeme;
import dev.keelson.planner.script.Token;
import dev.keelson.spi.option.SqlDialect;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * A cursor over the first lexemes of a statement, which show its kind. The planner parses the rest.
 */
final class StatementHead {
  private static final int MAX_LEXEME_COUNT = 32;

  private final String sql;
  private final List<Lexeme> lexemes;
  private int index;

  StatementHead(String sql) {
    this.sql = sql;
    this.lexemes =
        Lexeme.streamLexemes(sql, SqlDialect.TRINO)
            .takeWhile(lexeme -> !lexeme.matches(";"))
            .limit(MAX_LEXEME_COUNT)
            .toList();
  }

  boolean isAtEnd() {
    return index == lexemes.size();
  }

  /** Consumes these keywords or symbols if all of them are next. */
  boolean accept(String... texts) {
    for (int offset = 0; offset < texts.length; offset++) {
      if (index + offset == lexemes.size() || !lexemes.get(index + offset).matches(texts[offset])) {
        return false;
      }
    }
    index += texts.length;
    return true;
  }

  void expect(String... texts) {
    if (!accept(texts)) {
      throw createSyntaxError(String.join(" ", texts));
    }
  }

  void expectEnd() {
    if (!isAtEnd()) {
      throw createSyntaxError("the end of the statement");
    }
  }

  /** Consumes the next lexeme, if there is one, and returns its text in upper case. */
  String readKeyword() {
    return isAtEnd() ? "" : lexemes.get(index++).text().toUpperCase(Locale.ROOT);
  }

  boolean isAtString() {
    return isAtKind(Token.Kind.STRING);
  }

  private boolean isAtKind(Token.Kind kind) {
    return !isAtEnd() && lexemes.get(index).kind() == kind && lexemes.get(index).isClosed();
  }

  String readString() {
    if (!isAtString()) {
      throw createSyntaxError("a string");
    }
    return lexemes.get(index++).getValue();
  }

  String readIdentifier() {
    if (!isAtKind(Token.Kind.WORD) && !isAtKind(Token.Kind.QUOTED_IDENTIFIER)) {
      throw createSyntaxError("an identifier");
    }
    return lexemes.get(index++).getValue();
  }

  List<String> readNameParts() {
    List<String> parts = new ArrayList<>();
    do {
      parts.add(readIdentifier());
    } while (accept("."));
    return parts;
  }

  /** Returns the text from the next lexeme on. */
  String getRemainder() {
    return isAtEnd() ? "" : sql.substring(lexemes.get(index).start());
  }

  SqlException createSyntaxError(String expectation) {
    return createError(ErrorCode.SYNTAX_ERROR, "Expected " + expectation);
  }

  SqlException createError(ErrorCode code, String reason) {
    return createError(sql, isAtEnd() ? sql.length() : lexemes.get(index).start(), code, reason);
  }

  static SqlException createError(String sql, int offset, ErrorCode code, String reason) {
    int line = 1 + (int) sql.chars().limit(offset).filter(character -> character == '\n').count();
    return new SqlException(code, line, offset - sql.lastIndexOf('\n', offset - 1), reason, null);
  }
}
