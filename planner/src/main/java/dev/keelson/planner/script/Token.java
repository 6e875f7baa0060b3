package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.ErrorCode.Category;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.catalog.TableName;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * A lexical element of a script.
 *
 * @param value the text, without quotes and with variables replaced
 * @param sqlText the text as the query parser accepts it
 */
public record Token(Kind kind, String value, String sqlText, int line, int column) {
  /** The lexical classes. */
  public enum Kind {
    /** A keyword, an unquoted identifier or a run of digits. */
    WORD,
    QUOTED_IDENTIFIER,
    /** Identifiers that are joined by dots. Only {@link TokenCursor#readTableName} creates one. */
    QUALIFIED_NAME,
    STRING,
    SYMBOL,
    /** White space or a comment. */
    TRIVIA,
    END
  }

  /** Returns whether this is the keyword or symbol {@code text}. */
  public boolean matches(String text) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && value.equalsIgnoreCase(text);
  }

  /** Returns the name that {@link TokenCursor#readTableName} has read as this token. */
  public TableName getTableName() {
    return kind == Kind.QUALIFIED_NAME
        ? TableName.parseParts(
            Lexeme.listLexemes(sqlText).stream()
                .filter(part -> part.kind() == Kind.QUOTED_IDENTIFIER)
                .map(Lexeme::getValue)
                .toList())
        : TableName.createUnqualified(value);
  }

  /** Returns a token for {@code name} at the position of this one. */
  public Token withTableName(TableName name) {
    String text =
        name.listWrittenParts().stream()
            .map(part -> Lexer.addQuotes(part, "\""))
            .collect(Collectors.joining("."));
    return new Token(
        name.isQualified() ? Kind.QUALIFIED_NAME : Kind.QUOTED_IDENTIFIER,
        name.toString(),
        text,
        line,
        column);
  }

  public SqlException createError(ErrorCode errorCode, String reason) {
    return new SqlException(errorCode, line, column, reason, null);
  }

  /** Like {@link #reportErrors}, for an action without a result. */
  public void runAction(Runnable action) {
    var _ =
        reportErrors(
            () -> {
              action.run();
              return true;
            });
  }

  /** Runs {@code action}, and adds this token's position to an error in the request. */
  public <T> T reportErrors(Supplier<T> action) {
    try {
      return action.get();
    } catch (KeelsonException e) {
      if (e instanceof SqlException || e.getErrorCode().getCategory() != Category.REQUEST) {
        throw e;
      }
      throw new SqlException(e.getErrorCode(), line, column, e.getMessage(), e);
    }
  }
}
