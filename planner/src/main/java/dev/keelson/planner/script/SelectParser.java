package dev.keelson.planner.script;

import java.util.List;
import java.util.Optional;

/** Recognizes a query. Its text is parsed when it is compiled. */
public record SelectParser(TokenCursor cursor) implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("SELECT", "WITH", "VALUES");
  }

  @Override
  public Optional<Statement> parseStatement() {
    Token start = cursor.peekToken();
    return start.matches("(") || cursor.isAtQueryKeyword()
        ? Optional.of(new Statement.Select(start, cursor.readQuery()))
        : Optional.empty();
  }
}
