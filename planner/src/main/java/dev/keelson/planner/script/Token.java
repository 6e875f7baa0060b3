package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.ErrorCode.Category;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.SqlException;
import java.util.function.Supplier;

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

  public SqlException createError(ErrorCode errorCode, String reason) {
    return new SqlException(errorCode, line, column, reason, null);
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
