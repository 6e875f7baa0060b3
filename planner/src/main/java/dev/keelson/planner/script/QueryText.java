package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.SqlException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query as text for the query parser, with the way back to the script's positions. */
public final class QueryText {
  private static final Pattern LINE_BREAK = Pattern.compile("\r\n|\r|\n");

  private final String sql;

  // One element per token. A long VALUES list has millions, so the tokens are not retained.
  private final int[] sqlOffsets;
  private final int[] scriptLines;
  private final int[] scriptColumns;

  /** Creates a query from tokens of which the first is no white space or comment. */
  QueryText(List<Token> tokens) {
    int tokenCount =
        (int) tokens.stream().filter(token -> token.kind() != Token.Kind.TRIVIA).count();
    sqlOffsets = new int[tokenCount];
    scriptLines = new int[tokenCount];
    scriptColumns = new int[tokenCount];
    StringBuilder text = new StringBuilder();
    int index = 0;
    for (Token token : tokens) {
      if (token.kind() != Token.Kind.TRIVIA) {
        sqlOffsets[index] = text.length();
        scriptLines[index] = token.line();
        scriptColumns[index++] = token.column();
      }
      text.append(token.sqlText());
    }
    sql = text.toString();
  }

  /**
   * Creates the query of a result of {@link #getSql}. Its errors are reported at {@code position}.
   */
  public static QueryText restoreQuery(String sql, Token position) {
    return new QueryText(
        List.of(new Token(Token.Kind.SYMBOL, sql, sql, position.line(), position.column())));
  }

  /**
   * The new {@code text} for the characters from {@code start} to {@code end} of {@link #getSql}.
   */
  public record Replacement(int start, int end, String text) {}

  private QueryText(String sql, int[] sqlOffsets, QueryText original) {
    this.sql = sql;
    this.sqlOffsets = sqlOffsets;
    this.scriptLines = original.scriptLines;
    this.scriptColumns = original.scriptColumns;
  }

  /** Applies disjoint {@code replacements}. All other tokens keep their positions in the script. */
  public QueryText replaceRanges(List<Replacement> replacements) {
    StringBuilder text = new StringBuilder();
    int[] offsets = new int[sqlOffsets.length];
    int copiedLength = 0;
    int tokenIndex = 0;
    Replacement end = new Replacement(sql.length(), sql.length(), "");
    for (Replacement range :
        Stream.concat(replacements.stream(), Stream.of(end))
            .sorted(Comparator.comparingInt(Replacement::start))
            .toList()) {
      int shift = text.length() - copiedLength;
      text.append(sql, copiedLength, range.start()).append(range.text());
      copiedLength = range.end();
      for (; tokenIndex < offsets.length && sqlOffsets[tokenIndex] < range.end(); tokenIndex++) {
        offsets[tokenIndex] =
            sqlOffsets[tokenIndex] <= range.start()
                ? sqlOffsets[tokenIndex] + shift
                : text.length() - 1;
      }
    }
    return new QueryText(text.toString(), offsets, this);
  }

  /** Returns the script's line of the last token, or 0 if there is none. */
  public int getLastLine() {
    return scriptLines.length == 0 ? 0 : scriptLines[scriptLines.length - 1];
  }

  public String getSql() {
    return sql;
  }

  /** Returns an error at a position in {@link #getSql}, or at the query's start if that is 0. */
  public SqlException createError(
      ErrorCode errorCode,
      int queryLine,
      int queryColumn,
      String reason,
      @Nullable Throwable cause) {
    int lineStart =
        LINE_BREAK
            .matcher(sql)
            .results()
            .limit(Math.max(0, queryLine - 1))
            .mapToInt(MatchResult::end)
            .max()
            .orElse(0);
    int searchResult = Arrays.binarySearch(sqlOffsets, lineStart + Math.max(0, queryColumn - 1));
    int index = searchResult >= 0 ? searchResult : -searchResult - 2;
    return new SqlException(errorCode, scriptLines[index], scriptColumns[index], reason, cause);
  }
}
