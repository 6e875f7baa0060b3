package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Parses EXPLAIN. {@code statementParser} parses the explained statement. */
public record ExplainParser(TokenCursor cursor, Supplier<Statement> statementParser)
    implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("EXPLAIN");
  }

  @Override
  public Optional<Statement> parseStatement() {
    Token start = cursor.peekToken();
    if (!cursor.accept("EXPLAIN")) {
      return Optional.empty();
    }
    boolean isAnalysis = cursor.accept("ANALYZE");
    cursor.accept("PLAN", "FOR");
    if (!cursor.isAt("EXPLAIN")
        && statementParser.get() instanceof Statement.Executable statement) {
      return Optional.of(new Statement.Explain(start, isAnalysis, statement));
    }
    throw start.createError(
        ErrorCode.SYNTAX_ERROR,
        "EXPLAIN expects a query, INSERT, DELETE, UPDATE, MERGE or CREATE TABLE AS");
  }
}
