package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.script.Token.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A query as text for Calcite's parser, with the way back to the script's positions. */
public final class QueryText {
  /** Calcite cannot parse a GROUPS frame, so it gets a ROWS frame with this last ORDER BY key. */
  public static final String GROUPS_FRAME_MARKER = "$groups frame";

  /** {@code a AT TIME ZONE b} becomes {@code a * 'marker' * b}, which has a similar precedence. */
  public static final String TIME_ZONE_MARKER = "$at time zone";

  /** {@code a DIV b} becomes {@code a * 'marker' * b}. */
  public static final String DIV_MARKER = "$div";

  /** The only key of {@code GROUP BY ALL}. */
  public static final String ALL_KEYS_MARKER = "$all keys";

  private static final Set<String> FRAME_BOUND_WORDS = Set.of("PRECEDING", "FOLLOWING", "CURRENT");

  /** Calcite would truncate these digits. */
  private static final Pattern SUBMILLISECOND_FRACTION = Pattern.compile("\\.\\d{3}0*[1-9]");

  private static final Pattern INTERVAL_TEXT =
      Pattern.compile(
          "\\s*(-?[\\d.]+)\\s*(year|month|week|day|hour|minute|second)s?\\s*",
          Pattern.CASE_INSENSITIVE);

  /** Common column names that Calcite reserves or reads as a constant, unlike PostgreSQL. */
  private static final Set<String> RESERVED_NAMES = Set.of("DATE", "TIME", "TIMESTAMP", "PI");

  /** After these, such a name is a part of a literal, a call or a type. */
  private static final Set<String> KEYWORD_SUCCESSORS = Set.of("(", "ZONE", "WITH", "WITHOUT");

  private final List<Token> tokens = new ArrayList<>();

  /** Creates a query from at least one token, each with its trailing white space. */
  QueryText(List<Token> sourceTokens) {
    // Per open parenthesis, whether it belongs to a cast; and the depth at which a type is read.
    Deque<Boolean> isCastStack = new ArrayDeque<>();
    int typeDepth = Integer.MAX_VALUE;
    for (int index = 0; index < sourceTokens.size(); index++) {
      Token token = sourceTokens.get(index);
      Token previous = sourceTokens.get(Math.max(0, index - 1));
      Token next = sourceTokens.get(Math.min(sourceTokens.size() - 1, index + 1));
      if (token.matches("(")) {
        isCastStack.push(previous.matches("CAST") || previous.matches("TRY_CAST"));
      } else if (token.matches(")")) {
        typeDepth = isCastStack.size() <= typeDepth ? Integer.MAX_VALUE : typeDepth;
        isCastStack.poll();
      } else if (token.matches("AS") && Boolean.TRUE.equals(isCastStack.peek())) {
        typeDepth = Math.min(typeDepth, isCastStack.size());
      }
      boolean isName =
          Tokens.isWordIn(token, RESERVED_NAMES)
              && isCastStack.size() < typeDepth
              && !previous.matches(":")
              && !previous.matches("RETURNING")
              && next.kind() != Kind.STRING
              && !Tokens.isWordIn(next, KEYWORD_SUCCESSORS);
      // Calcite reserves UUID as a type name, and accepts it as a function name only in quotes.
      boolean isUuidCall = token.matches("UUID") && next.matches("(");
      tokens.add(isName || isUuidCall ? quoteWord(token) : rewriteToken(sourceTokens, index));
    }
  }

  /** Rewrites a GROUPS frame, and an interval in PostgreSQL's form {@code INTERVAL '5 days'}. */
  private static Token rewriteToken(List<Token> tokens, int index) {
    Token token = tokens.get(index);
    // In a frame, one of the next tokens is a part of its first bound.
    if (token.matches("GROUPS")
        && !Tokens.isWordIn(
            tokens.get(Math.min(index + 1, tokens.size() - 1)),
            Set.of("ROWS", "RANGE", "ASC", "DESC", ","))
        && tokens.subList(index, Math.min(index + 4, tokens.size())).stream()
            .anyMatch(next -> Tokens.isWordIn(next, FRAME_BOUND_WORDS))) {
      return token.withSqlText(", '%s' ROWS ".formatted(GROUPS_FRAME_MARKER));
    }
    if (token.kind() == Kind.STRING && index > 0 && tokens.get(index - 1).matches("INTERVAL")) {
      if (SUBMILLISECOND_FRACTION.matcher(token.value()).find()) {
        throw token.createError(
            ErrorCode.UNSUPPORTED,
            "An INTERVAL literal has at most three fractional digits; use TIMESTAMPADD(MICROSECOND, ...)");
      }
      Matcher interval = INTERVAL_TEXT.matcher(token.value());
      if (interval.matches()) {
        return token.withSqlText("'%s' %s ".formatted(interval.group(1), interval.group(2)));
      }
    }
    return token;
  }

  private static Token quoteWord(Token word) {
    return word.withSqlText(
        '"' + word.value() + '"' + word.sqlText().substring(word.value().length()));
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
