package dev.keelson.planner.script;

import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.script.Token.Kind;
import dev.keelson.spi.option.SqlDialect;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits a script into tokens, and replaces {@code ${key}} in its string literals. */
final class Lexer {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{(?!env:)([\\w.-]+)}");

  /** The start of a reference in another tool's syntax, with a namespace or a default value. */
  private static final Pattern MALFORMED_VARIABLE =
      Pattern.compile(
          "\\$\\{(?!env:|[\\w.-]++})\\s*+(?:\\w++:)?(?<key>[\\p{L}_][\\p{L}\\w.-]*+)(?<default>:-)?");

  private static final Pattern NUMBER_PART = Pattern.compile("\\d+([eE]\\d*)?");

  /** The query parser would keep an unknown escape's backslash, and decode a byte as Latin-1. */
  private static final Pattern UNSUPPORTED_ESCAPE =
      Pattern.compile("\\\\([^bfnrtuUx0-7]|x(?!\\p{XDigit})|x[89a-fA-F]\\p{XDigit}|[2-7][0-7]{2})");

  private static final String ESCAPED_VARIABLE_REASON =
      "The escapes of this string would change the value of its variable; put the variable in a plain string, and join the two with ||";

  private static final char BYTE_ORDER_MARK = '\uFEFF';
  private static final int MAX_NESTING_DEPTH = 200;
  private static final int MAX_CASE_AND_BRACKET_DEPTH = 2000;
  private static final int MAX_NUMBER_LENGTH = 2000;
  private static final int MAX_OPERATOR_COUNT = 20_000;
  private static final Pattern EXPRESSION_START = Pattern.compile("(?i)[(,;]|SELECT|WHEN|THEN");
  private static final Pattern OPERATOR = Pattern.compile("(?i)[-+*/%|<>=:]|AND|OR|NOT|IS|IN|LIKE");

  private final String script;
  private final Function<String, Optional<String>> variables;
  private final boolean validatesVariables;
  private final SqlDialect dialect;
  private int offset;
  private int line = 1;
  private int column = 1;
  private int nestingDepth;
  private int caseAndBracketDepth;
  private boolean hasUnbalancedComment;
  // These describe the latest string literal, which may consist of several quoted parts.
  private boolean followsString;
  private boolean isUnicodeLiteral;
  private boolean hasReplacedVariable;
  private final int[] operatorCountsByDepth = new int[MAX_NESTING_DEPTH + 1];

  private Lexer(
      String script,
      Function<String, Optional<String>> variables,
      boolean validatesVariables,
      SqlDialect dialect) {
    this.validatesVariables = validatesVariables;
    this.dialect = dialect;
    this.script = script;
    this.variables = variables;
    this.offset = !script.isEmpty() && script.charAt(0) == BYTE_ORDER_MARK ? 1 : 0;
  }

  /** Returns the tokens of {@code script}. The last has the kind END. */
  static List<Token> readTokens(
      String script,
      Function<String, Optional<String>> variables,
      boolean validatesVariables,
      SqlDialect dialect) {
    Lexer lexer = new Lexer(script, variables, validatesVariables, dialect);
    List<Token> tokens = new ArrayList<>();
    while (lexer.offset < script.length()) {
      tokens.add(lexer.readToken());
    }
    tokens.add(new Token(Kind.END, "", "", lexer.line, lexer.column));
    return tokens;
  }

  private Token readToken() {
    Cancellation.checkInterrupt();
    if (script.startsWith("/*", offset)) {
      int end = script.indexOf("*/", offset + 2);
      if (end < 0) {
        throw createError(ErrorCode.SYNTAX_ERROR, "The comment has no closing */");
      }
      if (dialect == SqlDialect.TRINO) {
        return consumeTrivia(end + 2);
      }
      if (script.startsWith("/*+", offset)) {
        validateHints(script.substring(offset, end));
      }
      if (!hasUnbalancedComment && BlockComments.hasAmbiguousEnd(script, offset)) {
        throw createError(
            ErrorCode.SYNTAX_ERROR,
            "The end of this comment is ambiguous, because a quote or -- follows its inner comment; remove the inner /*");
      }
      // Earlier releases ended each comment at its first closing delimiter.
      OptionalInt nestedEnd =
          hasUnbalancedComment ? OptionalInt.empty() : BlockComments.findEnd(script, offset);
      hasUnbalancedComment = nestedEnd.isEmpty();
      return consumeTrivia(nestedEnd.orElse(end + 2));
    }
    if (script.regionMatches(true, offset, "N'", 0, 2)) {
      // Every string is Unicode, whereas the query parser would limit this one to Latin-1.
      return consumeTrivia(offset + 1);
    }
    Lexeme lexeme = Lexeme.readLexeme(script, offset, dialect);
    return switch (lexeme.kind()) {
      case TRIVIA -> consumeTrivia(lexeme.getEnd());
      case STRING, QUOTED_IDENTIFIER -> readQuoted(lexeme);
      default -> readWordOrSymbol(lexeme);
    };
  }

  private Token readWordOrSymbol(Lexeme lexeme) {
    String text = lexeme.text();
    char first = text.charAt(0);
    nestingDepth += first == '(' ? 1 : first == ')' ? -1 : 0;
    if (nestingDepth > MAX_NESTING_DEPTH) {
      throw createError(
          ErrorCode.LIMIT_EXCEEDED,
          "Parentheses are nested more than %d deep".formatted(MAX_NESTING_DEPTH));
    }
    // The time to convert a number is quadratic in its length.
    if (Character.isDigit(first) && text.length() > MAX_NUMBER_LENGTH) {
      throw createError(
          ErrorCode.LIMIT_EXCEEDED,
          "A number has more than %d digits".formatted(MAX_NUMBER_LENGTH));
    }

    if (Character.isDigit(first) && !NUMBER_PART.matcher(text).matches()) {
      // The query parser would read the rest of 10L or 0x1F as an alias.
      throw createError(
          ErrorCode.SYNTAX_ERROR, "A letter or an underscore directly follows a number");
    }
    if (followsString && hasReplacedVariable && text.equalsIgnoreCase("UESCAPE")) {
      refuseVariable(ESCAPED_VARIABLE_REASON);
    }
    countOperator(text);
    countCaseOrBracket(text);
    // Most tokens of a long VALUES list are symbols, so they share their strings.
    String value = lexeme.kind() == Kind.SYMBOL ? text.intern() : text;
    return consumeToken(lexeme.kind(), value, value, lexeme.getEnd());
  }

  private void validateHints(String comment) {
    Optional<String> hint = Hints.findUnsupportedHint(comment);
    if (hint.isPresent()) {
      throw createError(
          ErrorCode.UNSUPPORTED,
          "The hint %s is not supported; give a table's options in CREATE TABLE and a job's in SET"
              .formatted(hint.get()));
    }
  }

  /** Each operator of an expression without parentheses adds a level to its syntax tree. */
  private void countOperator(String text) {
    int depth = Math.max(0, nestingDepth);
    if (EXPRESSION_START.matcher(text).matches()) {
      operatorCountsByDepth[depth] = 0;
    } else if (OPERATOR.matcher(text).matches()
        && ++operatorCountsByDepth[depth] > MAX_OPERATOR_COUNT) {
      throw createError(
          ErrorCode.LIMIT_EXCEEDED,
          "An expression has more than %d operators".formatted(MAX_OPERATOR_COUNT));
    }
  }

  /** The query parser recurses for these constructs, which nest without parentheses. */
  private void countCaseOrBracket(String text) {
    if (text.equals("]") || text.equalsIgnoreCase("END")) {
      caseAndBracketDepth = Math.max(0, caseAndBracketDepth - 1);
    } else if ((text.equals("[") || text.equalsIgnoreCase("CASE"))
        && ++caseAndBracketDepth > MAX_CASE_AND_BRACKET_DEPTH) {
      throw createError(
          ErrorCode.LIMIT_EXCEEDED,
          "CASE expressions and brackets are nested more than %d deep"
              .formatted(MAX_CASE_AND_BRACKET_DEPTH));
    }
  }

  private Token readQuoted(Lexeme lexeme) {
    if (!lexeme.isClosed()) {
      throw createError(
          ErrorCode.SYNTAX_ERROR, "The opening " + script.charAt(offset) + " is never closed");
    }
    int end = lexeme.getEnd();
    String value = lexeme.getValue();
    if (lexeme.kind() == Kind.QUOTED_IDENTIFIER) {
      return consumeToken(Kind.QUOTED_IDENTIFIER, value, addQuotes(value, "\""), end);
    }
    if (!followsString) {
      isUnicodeLiteral = script.regionMatches(true, offset - 2, "U&", 0, 2);
      hasReplacedVariable = false;
    }
    String resolvedValue = replaceVariables(value);
    if (isEscapeString() && (resolvedValue + "'").replace("\\\\", "").contains("\\'")) {
      // The query parser would end this string at another quote.
      throw createError(
          ErrorCode.UNSUPPORTED, "A backslash before a quote is not supported; write two quotes");
    }
    if (isEscapeString() && UNSUPPORTED_ESCAPE.matcher(resolvedValue.replace("\\\\", " ")).find()) {
      throw createError(
          ErrorCode.UNSUPPORTED,
          "An escape is unknown or is a byte above 127; write two backslashes for one, or a Unicode escape");
    }
    return consumeToken(Kind.STRING, resolvedValue, addQuotes(resolvedValue, "'"), end);
  }

  private boolean isEscapeString() {
    return Lexeme.isEscapeString(script, offset);
  }

  static String addQuotes(String value, String quote) {
    return quote + value.replace(quote, quote + quote) + quote;
  }

  private String replaceVariables(String value) {
    if (validatesVariables && dialect == SqlDialect.KEELSON && containsMalformedVariable(value)) {
      refuseVariable(
          "A variable is malformed; expected ${key}, whose key has only ASCII letters, digits, '_', '.' and '-'. If it is plain text, pass that text with -D");
    }
    return VARIABLE
        .matcher(value)
        .replaceAll(
            match -> {
              String replacement = getVariable(match.group(1));
              hasReplacedVariable = true;
              if (replacement.contains("\\") && (isUnicodeLiteral || isEscapeString())) {
                refuseVariable(ESCAPED_VARIABLE_REASON);
              }
              return Matcher.quoteReplacement(replacement);
            });
  }

  /** Without a default value or a defined key, the text is plain, as in a message template. */
  private boolean containsMalformedVariable(String value) {
    Matcher match = MALFORMED_VARIABLE.matcher(value);
    while (match.find()) {
      if (match.group("default") != null || variables.apply(match.group("key")).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private void refuseVariable(String reason) {
    if (validatesVariables) {
      throw createError(ErrorCode.INVALID_OPTION, reason);
    }
  }

  /** Trino has no variables, so in its dialect an undefined one is plain text. */
  private String getVariable(String key) {
    return variables
        .apply(key)
        .or(() -> Optional.of("${" + key + "}").filter(_ -> dialect == SqlDialect.TRINO))
        .orElseThrow(
            () ->
                createError(
                    ErrorCode.INVALID_OPTION,
                    "${%s} has no value; pass -D %s=VALUE".formatted(key, key)));
  }

  /** Keeps a line break, because only that may separate the parts of a string literal. */
  private Token consumeTrivia(int end) {
    boolean hasLineBreak = script.substring(offset, end).contains("\n");
    return consumeToken(Kind.TRIVIA, "", hasLineBreak ? "\n" : " ", end);
  }

  private Token consumeToken(Kind kind, String value, String sqlText, int end) {
    Token token = new Token(kind, value, sqlText, line, column);
    if (kind != Kind.TRIVIA) {
      followsString = kind == Kind.STRING;
    }
    for (; offset < end; offset++) {
      char character = script.charAt(offset);
      if (character == '\n' || (character == '\r' && !script.startsWith("\n", offset + 1))) {
        line++;
        column = 1;
      } else {
        column++;
      }
    }
    return token;
  }

  private SqlException createError(ErrorCode errorCode, String reason) {
    return new SqlException(errorCode, line, column, reason, null);
  }
}
