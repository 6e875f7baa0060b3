package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.script.Token.Kind;
import dev.keelson.spi.option.CommonOptions;
import dev.keelson.spi.option.SqlDialect;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Parses a script into statements. It parses DDL itself and leaves queries as text. */
public final class StatementParser {
  private static final int MAX_SCRIPT_LENGTH = 4 << 20;

  private final TokenCursor cursor;
  private final List<FamilyParser> families;

  private StatementParser(TokenCursor cursor, List<FamilyParser.Factory> factories) {
    this.cursor = cursor;
    this.families =
        factories.stream()
            .map(factory -> factory.createParser(cursor, this::parseStatement))
            .toList();
  }

  /**
   * Parses {@code script}, in which {@code variables} gives the value of each {@code ${key}}.
   *
   * @param validatesVariables false keeps the text of a malformed or misplaced variable, as the
   *     releases f316c2a and 272d3c3b did
   */
  public static List<Statement> parseScript(
      String script,
      Function<String, Optional<String>> variables,
      boolean validatesVariables,
      List<FamilyParser.Factory> families) {
    if (script.length() > MAX_SCRIPT_LENGTH) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The script has %d characters; expected at most %d"
              .formatted(script.length(), MAX_SCRIPT_LENGTH));
    }
    SqlDialect dialect = findDialect(script, variables);
    List<Token> tokens =
        ImmediateStatements.expandStatements(
            Lexer.readTokens(script, variables, validatesVariables, dialect));
    return new StatementParser(new TokenCursor(tokens, validatesVariables, dialect), families)
        .parseStatements();
  }

  /**
   * The lexer needs the dialect before any SET is parsed. The analyzer refuses an invalid value.
   */
  public static SqlDialect findDialect(String script, Function<String, Optional<String>> options) {
    String key = CommonOptions.DIALECT.key();
    return options
        .apply(key)
        .or(
            () ->
                Lexeme.streamLexemes(script.contains(key) ? script : "", SqlDialect.KEELSON)
                    .gather(Gatherers.windowSliding(4))
                    .filter(
                        words ->
                            words.size() == 4
                                && words.getFirst().matches("SET")
                                && words.get(1).getValue().equals(key))
                    .map(words -> words.getLast().getValue())
                    .findFirst())
        .flatMap(CommonOptions.DIALECT.parser()::parseText)
        .orElse(SqlDialect.KEELSON);
  }

  private List<Statement> parseStatements() {
    List<Statement> statements = new ArrayList<>();
    while (cursor.peekToken().kind() != Kind.END) {
      if (cursor.accept(";") || skipStatementSetDelimiter()) {
        continue;
      }
      statements.add(parseStatement());
      if (!cursor.isAtStatementEnd()) {
        throw cursor.createSyntaxError("the end of the statement");
      }
    }
    return statements;
  }

  /** A script is one job anyway, so Flink's statement sets have no effect. */
  private boolean skipStatementSetDelimiter() {
    return cursor.accept("EXECUTE", "STATEMENT", "SET", "BEGIN")
        || cursor.accept("BEGIN", "STATEMENT", "SET")
        || cursor.accept("END");
  }

  private Statement parseStatement() {
    for (FamilyParser family : families) {
      Optional<Statement> statement = family.parseStatement();
      if (statement.isPresent()) {
        return statement.get();
      }
    }
    List<String> keywords =
        families.stream().flatMap(family -> family.listKeywords().stream()).distinct().toList();
    throw cursor.createSyntaxError(
        String.join(", ", keywords.subList(0, keywords.size() - 1)) + " or " + keywords.getLast());
  }
}
