package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.plan.CatalogEntry.Kind;
import java.util.List;
import java.util.Optional;

/** Parses USE and each {@link CatalogStatement}. */
public record CatalogParser(TokenCursor cursor) implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("USE", "DROP", "ALTER", "COMMENT ON", "IMPORT CATALOG");
  }

  @Override
  public Optional<Statement> parseStatement() {
    if (cursor.accept("USE")) {
      return Optional.of(new Statement.Use(cursor.readSchemaName()));
    }
    if (cursor.accept("CREATE", "SCHEMA") || cursor.accept("CREATE", "DATABASE")) {
      boolean ignoresExisting = cursor.accept("IF", "NOT", "EXISTS");
      return Optional.of(
          new CatalogStatement.CreateSchema(
              cursor.readSchemaName(), ignoresExisting, cursor.readComment()));
    }
    boolean replacesCatalog = cursor.accept("CREATE", "OR", "REPLACE", "CATALOG");
    if (replacesCatalog || cursor.accept("CREATE", "CATALOG")) {
      Statement.ConflictPolicy policy =
          replacesCatalog
              ? Statement.ConflictPolicy.REPLACE
              : cursor.accept("IF", "NOT", "EXISTS")
                  ? Statement.ConflictPolicy.IGNORE
                  : Statement.ConflictPolicy.FAIL;
      return Optional.of(
          new CatalogStatement.CreateCatalog(
              cursor.readCatalogName(), policy, new TableParser(cursor).parseWithClause()));
    }
    if (cursor.accept("DROP", "CATALOG")) {
      boolean ignoresMissing = cursor.accept("IF", "EXISTS");
      return Optional.of(
          new CatalogStatement.DropCatalog(cursor.readCatalogName(), ignoresMissing));
    }
    if (cursor.accept("DROP")) {
      return Optional.of(parseDrop());
    }
    if (cursor.accept("ALTER")) {
      return Optional.of(parseRename());
    }
    if (cursor.accept("COMMENT", "ON")) {
      return Optional.of(parseComment());
    }
    if (cursor.accept("IMPORT")) {
      cursor.expect("CATALOG", "FROM");
      return Optional.of(new CatalogStatement.ImportCatalog(cursor.readString()));
    }
    return Optional.empty();
  }

  private Statement parseDrop() {
    Kind kind = parseKind();
    boolean ignoresMissing = cursor.accept("IF", "EXISTS");
    Token name = parseName(kind);
    boolean cascades =
        kind == Kind.SCHEMA && !cursor.accept("RESTRICT") && cursor.accept("CASCADE");
    return new CatalogStatement.Drop(name, kind, ignoresMissing, cascades);
  }

  private Statement parseRename() {
    Kind kind = parseRelationKind();
    boolean ignoresMissing = cursor.accept("IF", "EXISTS");
    Token name = cursor.readTableName();
    cursor.expect("RENAME", "TO");
    return new CatalogStatement.Rename(name, kind, ignoresMissing, cursor.readTableName());
  }

  private Statement parseComment() {
    if (!cursor.accept("COLUMN")) {
      Kind kind = parseKind();
      return new CatalogStatement.Comment(parseName(kind), kind, parseCommentText());
    }
    Token start = cursor.peekToken();
    List<String> parts = cursor.readNameParts();
    if (parts.size() == 1) {
      throw start.createError(
          ErrorCode.SYNTAX_ERROR, "Found %s; expected table.column".formatted(start.sqlText()));
    }
    TableName table =
        start.reportErrors(() -> TableName.parseParts(parts.subList(0, parts.size() - 1)));
    return new CatalogStatement.ColumnComment(
        start.withTableName(table), parts.getLast(), parseCommentText());
  }

  private String parseCommentText() {
    cursor.expect("IS");
    return cursor.accept("NULL") ? "" : cursor.readString().value();
  }

  private Kind parseKind() {
    return cursor.accept("SCHEMA") || cursor.accept("DATABASE") ? Kind.SCHEMA : parseRelationKind();
  }

  Kind parseRelationKind() {
    if (cursor.accept("TABLE")) {
      return Kind.TABLE;
    }
    if (cursor.accept("VIEW")) {
      return Kind.VIEW;
    }
    if (cursor.accept("MATERIALIZED", "VIEW")) {
      return Kind.MATERIALIZED_VIEW;
    }
    throw cursor.createSyntaxError("TABLE or VIEW");
  }

  private Token parseName(Kind kind) {
    return kind == Kind.SCHEMA ? cursor.readSchemaName() : cursor.readTableName();
  }
}
