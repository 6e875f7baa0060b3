package dev.keelson.planner.script;

import java.util.List;
import java.util.Optional;

/** Parses the statements that configure the job. */
public record SettingParser(TokenCursor cursor) implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("SET", "ADD JAR");
  }

  @Override
  public Optional<Statement> parseStatement() {
    if (cursor.accept("SET")) {
      Token key = cursor.readString();
      cursor.expect("=");
      return Optional.of(new Statement.SetOption(key, cursor.readString().value()));
    }
    return cursor.accept("ADD", "JAR")
        ? Optional.of(new Statement.AddJar(cursor.readString()))
        : Optional.empty();
  }
}
