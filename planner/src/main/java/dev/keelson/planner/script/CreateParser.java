package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import java.util.List;
import java.util.Map;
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
    boolean isTemporary = cursor.accept("TEMPORARY") || cursor.accept("TEMP");
    if (cursor.accept("TABLE")) {
      ConflictPolicy policy = parseConflictPolicy(isReplacing);
      Token name = parseName(isTemporary);
      Statement.CreateTable declaration =
          new TableParser(cursor).parseTable(name, policy, isTemporary);
      return cursor.accept("AS")
          ? new Statement.CreateTableAs(declaration, cursor.readTableQuery())
          : declaration;
    }
    boolean isMaterialized = !isTemporary && cursor.accept("MATERIALIZED", "VIEW");
    if (isMaterialized || cursor.accept("VIEW")) {
      ConflictPolicy policy = parseConflictPolicy(isReplacing);
      Token name = parseName(isTemporary);
      List<Token> columnNames = cursor.readColumnNames();
      Optional<String> comment = cursor.readComment();
      Map<String, String> options =
          isMaterialized ? new TableParser(cursor).parseWithClause() : Map.of();
      if (cursor.hasTrinoDialect() && cursor.accept("SECURITY") && !cursor.accept("INVOKER")) {
        cursor.expect("DEFINER");
      }
      cursor.expect("AS");
      Statement.CreateView view =
          new Statement.CreateView(
              name, policy, isTemporary, columnNames, comment, cursor.readQuery());
      return isMaterialized ? new ViewStatement.Create(view, options) : view;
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

  private Token parseName(boolean isTemporary) {
    Token name = cursor.readTableName();
    if (isTemporary && name.getTableName().isQualified()) {
      throw name.createError(
          ErrorCode.INVALID_SQL,
          "The TEMPORARY name %s cannot have a schema".formatted(name.value()));
    }
    return name;
  }

  private ConflictPolicy parseConflictPolicy(boolean isReplacing) {
    if (isReplacing) {
      return ConflictPolicy.REPLACE;
    }
    return cursor.accept("IF", "NOT", "EXISTS") ? ConflictPolicy.IGNORE : ConflictPolicy.FAIL;
  }
}
