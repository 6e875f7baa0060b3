package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.SqlException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A query as text for the query parser, with the way back to the script's positions. */
public final class QueryText {
  private final List<Token> tokens;

  /** Creates a query from at least one token, each with its trailing white space. */
  QueryText(List<Token> tokens) {
    this.tokens = tokens;
  }

  public String getSql() {
    return tokens.stream().map(Token::sqlText).collect(Collectors.joining());
  }

  /** Returns an error at a position in {@link #getSql}, or at the query's start if that is 0. */
  public SqlException createError(
      ErrorCode errorCode,
      int queryLine,
      int queryColumn,
      String reason,
      @Nullable Throwable cause) {
    Token found = tokens.getFirst();
    int line = 1;
    int column = 1;
    for (Token token : tokens) {
      if (line > queryLine || (line == queryLine && column > queryColumn)) {
        break;
      }
      found = token;
      String[] lines = token.sqlText().split("\r\n|\r|\n", -1);
      line += lines.length - 1;
      column = (lines.length > 1 ? 1 : column) + lines[lines.length - 1].length();
    }
    return new SqlException(errorCode, found.line(), found.column(), reason, cause);
  }
}
