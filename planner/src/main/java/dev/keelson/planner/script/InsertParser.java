package dev.keelson.planner.script;

import java.util.List;
import java.util.Optional;

/** Parses the forms of INSERT. */
record InsertParser(TokenCursor cursor) implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("INSERT");
  }

  @Override
  public Optional<Statement> parseStatement() {
    return cursor.accept("INSERT") ? Optional.of(parseInsert()) : Optional.empty();
  }

  private Statement parseInsert() {
    boolean isOverwrite = cursor.accept("OVERWRITE");
    if (isOverwrite) {
      cursor.accept("TABLE");
    } else {
      cursor.expect("INTO");
    }
    return new Statement.Insert(
        cursor.readIdentifier(), isOverwrite, cursor.readColumnNames(), cursor.readQuery());
  }
}
