package dev.keelson.planner.script;

import dev.keelson.planner.script.Statement.ConflictPolicy;
import java.util.List;
import java.util.Optional;

/** Parses the CREATE statements. */
public record CreateParser(TokenCursor cursor) implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("CREATE");
  }

  @Override
  public Optional<Statement> parseStatement() {
    return cursor.accept("CREATE") ? Optional.of(parseCreate()) : Optional.empty();
  }

  private Statement parseCreate() {
    boolean isReplacing = cursor.accept("OR", "REPLACE");
    if (!cursor.accept("TEMPORARY")) {
      cursor.accept("TEMP");
    }
    if (cursor.accept("TABLE")) {
      ConflictPolicy policy = parseConflictPolicy(isReplacing);
      Token name = cursor.readIdentifier();
      Statement.CreateTable declaration = new TableParser(cursor).parseTable(name, policy);
      return cursor.accept("AS")
          ? new Statement.CreateTableAs(declaration, cursor.readQuery())
          : declaration;
    }
    if (cursor.accept("VIEW")) {
      ConflictPolicy policy = parseConflictPolicy(isReplacing);
      Token name = cursor.readIdentifier();
      List<Token> columnNames = cursor.readColumnNames();
      cursor.expect("AS");
      return new Statement.CreateView(name, policy, columnNames, cursor.readQuery());
    }
    if (cursor.accept("FUNCTION") || cursor.accept("SYSTEM", "FUNCTION")) {
      ConflictPolicy policy = parseConflictPolicy(isReplacing);
      Token name = cursor.readIdentifier();
      cursor.expect("AS");
      String className = cursor.readString().value();
      cursor.accept("LANGUAGE", "JAVA");
      return new Statement.CreateFunction(name, policy, className, cursor.accept("DETERMINISTIC"));
    }
    throw cursor.createSyntaxError("TABLE, VIEW or FUNCTION");
  }

  private ConflictPolicy parseConflictPolicy(boolean isReplacing) {
    if (isReplacing) {
      return ConflictPolicy.REPLACE;
    }
    return cursor.accept("IF", "NOT", "EXISTS") ? ConflictPolicy.IGNORE : ConflictPolicy.FAIL;
  }
}
