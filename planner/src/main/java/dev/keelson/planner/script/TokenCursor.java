package dev.keelson.planner.script;

import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.Token.Kind;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.option.SqlDialect;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A position in a script's tokens, with the primitives of a recursive-descent parser. */
public final class TokenCursor {
  private static final List<String> QUERY_KEYWORDS = List.of("SELECT", "WITH", "VALUES", "TABLE");

  /** The keywords that can continue a query in parentheses. */
  private static final List<String> QUERY_SUFFIX_KEYWORDS =
      List.of("ORDER", "LIMIT", "OFFSET", "FETCH", "UNION", "INTERSECT", "EXCEPT", "MINUS");

  private final List<Token> tokens;
  private final boolean validatesVariables;
  private final SqlDialect dialect;
  private int index;
  private boolean hidesTokenText;

  TokenCursor(List<Token> tokens, boolean validatesVariables, SqlDialect dialect) {
    this.validatesVariables = validatesVariables && dialect == SqlDialect.KEELSON;
    this.dialect = dialect;
    this.tokens = tokens;
    skipTrivia();
  }

  boolean hasTrinoDialect() {
    return dialect == SqlDialect.TRINO;
  }

  Token peekToken() {
    return tokens.get(index);
  }

  Token readToken() {
    Cancellation.checkInterrupt();
    Token token = peekToken();
    if (token.kind() != Kind.END) {
      index++;
      skipTrivia();
    }
    return token;
  }

  private void skipTrivia() {
    while (peekToken().kind() == Kind.TRIVIA) {
      index++;
    }
  }

  boolean isAtStatementEnd() {
    return peekToken().kind() == Kind.END || peekToken().matches(";");
  }

  /** Returns whether the next tokens are these keywords or symbols, without consuming them. */
  boolean isAt(String... texts) {
    int startIndex = index;
    boolean isMatch = accept(texts);
    index = startIndex;
    return isMatch;
  }

  /** Consumes these keywords or symbols if all of them are next. */
  boolean accept(String... texts) {
    int startIndex = index;
    for (String text : texts) {
      if (!readToken().matches(text)) {
        index = startIndex;
        return false;
      }
    }
    return true;
  }

  /** Runs {@code parser}, and consumes nothing if it returns nothing. */
  <T> Optional<T> tryParse(Supplier<Optional<T>> parser) {
    int startIndex = index;
    Optional<T> result = parser.get();
    if (result.isEmpty()) {
      index = startIndex;
    }
    return result;
  }

  void expect(String... texts) {
    for (String text : texts) {
      if (!accept(text)) {
        throw createSyntaxError(text);
      }
    }
  }

  Token readIdentifier() {
    Token token = peekToken();
    boolean isWord = token.kind() == Kind.WORD && !Character.isDigit(token.value().charAt(0));
    boolean isQuoted = token.kind() == Kind.QUOTED_IDENTIFIER && !token.value().isEmpty();
    if (!isWord && !isQuoted) {
      throw createSyntaxError("an identifier");
    }
    return readToken();
  }

  /** Reads {@code [[catalog.]schema.]table} as one token; see {@link Token#getTableName}. */
  Token readTableName() {
    Token start = peekToken();
    List<String> parts = readNameParts();
    return parts.size() == 1
        ? start
        : start.withTableName(start.reportErrors(() -> TableName.parseParts(parts)));
  }

  /** Reads {@code [catalog.]schema} in lower case; see {@link TableName#resolveSchemaName}. */
  Token readSchemaName() {
    Token start = peekToken();
    List<String> parts = readNameParts();
    return start.withTableName(
        TableName.createUnqualified(start.reportErrors(() -> TableName.parseSchemaName(parts)))
            .toLowerCase());
  }

  /** Returns the name in lower case. */
  Token readCatalogName() {
    Token name = readIdentifier();
    return name.withTableName(TableName.createUnqualified(name.value()).toLowerCase());
  }

  /** Returns false for a column that is called comment. */
  boolean isAtComment() {
    int startIndex = index;
    boolean isMatch = accept("COMMENT") && peekToken().kind() == Kind.STRING;
    index = startIndex;
    return isMatch;
  }

  /** Reads an optional COMMENT clause. */
  Optional<String> readComment() {
    return accept("COMMENT") ? Optional.of(readString().value()) : Optional.empty();
  }

  List<String> readNameParts() {
    List<String> parts = new ArrayList<>();
    do {
      parts.add(readIdentifier().value());
    } while (accept("."));
    return parts;
  }

  Token readString() {
    if (peekToken().kind() != Kind.STRING) {
      throw createSyntaxError("a string in single quotes");
    }
    return readToken();
  }

  int readInteger() {
    if (peekToken().kind() != Kind.WORD || !peekToken().value().matches("\\d{1,9}")) {
      throw createSyntaxError("an integer");
    }
    return Integer.parseInt(readToken().value());
  }

  /** Reads one or more comma-separated elements between {@code opener} and {@code closer}. */
  <T> List<T> readList(String opener, Supplier<T> elementReader, String closer) {
    expect(opener);
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementReader.get());
    } while (accept(","));
    expect(closer);
    return elements;
  }

  boolean isAtQueryKeyword() {
    return QUERY_KEYWORDS.stream().anyMatch(this::isAt);
  }

  /** Reads the optional column list before a query, which may itself start with a parenthesis. */
  List<Token> readColumnNames() {
    boolean isQuery = isAt("(", "(") || QUERY_KEYWORDS.stream().anyMatch(word -> isAt("(", word));
    return isAt("(") && !isQuery ? readList("(", this::readIdentifier, ")") : List.of();
  }

  /** Runs {@code parser} on tokens that may be a wrongly quoted password, so errors omit them. */
  void parseConfidentially(Runnable parser) {
    hidesTokenText = true;
    try {
      parser.run();
    } finally {
      hidesTokenText = false;
    }
  }

  /** Consumes the rest of the statement as a query. */
  QueryText readQuery() {
    if (isAtStatementEnd()) {
      throw createSyntaxError("a query");
    }
    int startIndex = index;
    while (!isAtStatementEnd()) {
      readQueryToken();
    }
    return new QueryText(tokens.subList(startIndex, index));
  }

  /** Consumes the query of CREATE TABLE AS, with Trino's optional WITH [NO] DATA. */
  QueryText readTableQuery() {
    if (!hasTrinoDialect() || isAtStatementEnd()) {
      return readQuery();
    }
    int startIndex = index;
    do {
      int endIndex = index;
      boolean hasNoData = accept("WITH", "NO", "DATA");
      if ((hasNoData || accept("WITH", "DATA")) && isAtStatementEnd() && endIndex > startIndex) {
        List<Token> query = tokens.subList(startIndex, endIndex);
        return hasNoData
            ? new QueryBuilder(query.getFirst())
                .addSyntax("SELECT * FROM")
                .addExpression(new ExpressionText(query))
                .addSyntax("WHERE FALSE")
                .buildQuery()
            : new QueryText(query);
      }
      readQueryToken();
    } while (!isAtStatementEnd());
    return new QueryText(tokens.subList(startIndex, index));
  }

  /** Consumes a query in parentheses. */
  QueryText readSubquery() {
    int startIndex = index;
    expect("(");
    for (int depth = 1; depth > 0; readQueryToken()) {
      if (isAtStatementEnd()) {
        throw createSyntaxError("a closing parenthesis");
      }
      depth += isAt("(") ? 1 : isAt(")") ? -1 : 0;
    }
    return new QueryText(tokens.subList(startIndex, index));
  }

  /**
   * Consumes an expression. It ends with the statement, or outside parentheses, brackets and CASE
   * where {@code isAtEnd} holds, which gets the last consumed token.
   */
  ExpressionText readExpression(Predicate<Token> isAtEnd) {
    int startIndex = index;
    int lastIndex = index;
    int depth = 0;
    int caseDepth = 0;
    while (!isAtStatementEnd()
        && (depth > 0 || caseDepth > 0 || !isAtEnd.test(tokens.get(lastIndex)))) {
      // In the parentheses that QueryBuilder adds, the clauses of a query would form a subquery.
      if (index == startIndex && isAtQueryKeyword()) {
        throw createSyntaxError("an expression, or a subquery in parentheses");
      }
      if (depth == 0
          && tokens.get(lastIndex).matches(")")
          && QUERY_SUFFIX_KEYWORDS.stream().anyMatch(this::isAt)) {
        throw createSyntaxError("an operator or the end of the expression");
      }
      if (isAt("(") || isAt("[")) {
        depth++;
      } else if ((isAt(")") || isAt("]")) && --depth < 0) {
        throw createSyntaxError("an operator or the end of the expression");
      } else if (depth == 0 && !tokens.get(lastIndex).matches(".")) {
        caseDepth = Math.max(0, caseDepth + (isAt("CASE") ? 1 : isAt("END") ? -1 : 0));
      }
      lastIndex = index;
      readQueryToken();
    }
    if (index == startIndex || depth > 0) {
      throw createSyntaxError(depth > 0 ? "a closing parenthesis or bracket" : "an expression");
    }
    return new ExpressionText(List.copyOf(tokens.subList(startIndex, lastIndex + 1)));
  }

  private void readQueryToken() {
    Token token = readToken();
    if (validatesVariables
        && token.kind() == Kind.STRING
        && token.value().contains(TableOptions.VARIABLE_PREFIX)) {
      throw token.createError(
          ErrorCode.INVALID_OPTION,
          "Only a table's options can read ${env:NAME}; in a query, write ${key} and pass -D key=VALUE. For plain text, write '$' || '{env:NAME}'");
    }
  }

  /** Does not quote a string, which may be a password. */
  SqlException createSyntaxError(String expectation) {
    Token token = peekToken();
    String found =
        switch (token.kind()) {
          case END -> "the end of the script";
          case STRING -> "a string";
          case WORD -> hidesTokenText ? "an unquoted word" : token.sqlText();
          case QUOTED_IDENTIFIER -> hidesTokenText ? "a quoted identifier" : token.sqlText();
          default -> token.sqlText();
        };
    return token.createError(
        ErrorCode.SYNTAX_ERROR, "Found %s; expected %s".formatted(found, expectation));
  }
}
