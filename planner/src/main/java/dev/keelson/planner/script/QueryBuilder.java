package dev.keelson.planner.script;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Composes a query around the expressions of a statement, whose errors keep their positions. */
public final class QueryBuilder {
  private final Token position;
  private final List<Token> tokens = new ArrayList<>();

  /** An error in the added keywords and identifiers is reported at {@code position}. */
  public QueryBuilder(Token position) {
    this.position = position;
  }

  /** Adds keywords and symbols, which must not come from the script. */
  public QueryBuilder addSyntax(String text) {
    tokens.add(new Token(Token.Kind.SYMBOL, text, text, position.line(), position.column()));
    return addSpace();
  }

  public QueryBuilder addIdentifier(String name) {
    return addSyntax(Lexer.addQuotes(name, "\""));
  }

  public QueryBuilder addString(String value) {
    return addSyntax(Lexer.addQuotes(value, "'"));
  }

  public QueryBuilder addToken(Token token) {
    tokens.add(token);
    return addSpace();
  }

  /** Adds {@code names}, separated by commas. */
  public QueryBuilder addIdentifiers(List<String> names) {
    return addSyntax(
        names.stream().map(name -> Lexer.addQuotes(name, "\"")).collect(Collectors.joining(", ")));
  }

  /** Parentheses keep {@code expression} from adding a clause to the query. */
  public QueryBuilder addExpression(ExpressionText expression) {
    addSyntax("(");
    tokens.addAll(expression.tokens());
    Token last = tokens.getLast();
    tokens.add(new Token(Token.Kind.SYMBOL, ")", ")", last.line(), last.column()));
    return addSpace();
  }

  /** As {@link #addExpression}, for the text that {@link QueryText#getSql} has given for one. */
  public QueryBuilder addStoredExpression(String sql) {
    return addSyntax("(" + sql + ")");
  }

  public QueryText buildQuery() {
    return new QueryText(tokens);
  }

  public ExpressionText buildExpression() {
    return new ExpressionText(List.copyOf(tokens));
  }

  private QueryBuilder addSpace() {
    tokens.add(new Token(Token.Kind.TRIVIA, "", " ", position.line(), position.column()));
    return this;
  }
}
