package dev.keelson.planner.script;

import java.util.List;
import java.util.Optional;

/** Parses REFRESH MATERIALIZED VIEW. */
public record RefreshParser(TokenCursor cursor) implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("REFRESH");
  }

  @Override
  public Optional<Statement> parseStatement() {
    if (!cursor.accept("REFRESH")) {
      return Optional.empty();
    }
    cursor.expect("MATERIALIZED", "VIEW");
    return Optional.of(new ViewStatement.Refresh(cursor.readTableName(), cursor.accept("FULL")));
  }
}
