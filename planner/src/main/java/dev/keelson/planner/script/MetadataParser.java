package dev.keelson.planner.script;

import dev.keelson.planner.script.MetadataQuery.LikePattern;
import dev.keelson.protocol.plan.CatalogEntry;
import java.util.List;
import java.util.Optional;

/** Parses SHOW and DESCRIBE. */
public record MetadataParser(TokenCursor cursor) implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("SHOW", "DESCRIBE");
  }

  @Override
  public Optional<Statement> parseStatement() {
    Token start = cursor.peekToken();
    if (cursor.accept("DESCRIBE", "OUTPUT", "IMMEDIATE")) {
      boolean isQuery = cursor.isAt("(") || cursor.isAtQueryKeyword();
      return Optional.of(
          new MetadataQuery.DescribeOutput(
              start, Optional.of(cursor.readQuery()).filter(_ -> isQuery)));
    }
    if (cursor.accept("DESCRIBE") || cursor.accept("DESC")) {
      cursor.accept("TABLE");
      return Optional.of(new MetadataQuery.ShowColumns(cursor.readTableName()));
    }
    return cursor.accept("SHOW") ? Optional.of(parseShow(start)) : Optional.empty();
  }

  private Statement parseShow(Token start) {
    if (cursor.accept("CATALOGS")) {
      return new MetadataQuery.ShowCatalogs(start, parsePattern());
    }
    if (cursor.accept("SCHEMAS") || cursor.accept("DATABASES")) {
      Optional<Token> catalog =
          acceptContainerKeyword() ? Optional.of(cursor.readCatalogName()) : Optional.empty();
      return new MetadataQuery.ShowSchemas(start, catalog, parsePattern());
    }
    boolean showsOnlyViews = cursor.accept("VIEWS");
    if (showsOnlyViews || cursor.accept("TABLES")) {
      Optional<Token> schema =
          acceptContainerKeyword() ? Optional.of(cursor.readSchemaName()) : Optional.empty();
      return new MetadataQuery.ShowTables(start, showsOnlyViews, schema, parsePattern());
    }
    if (cursor.accept("COLUMNS", "FROM") || cursor.accept("COLUMNS", "IN")) {
      return new MetadataQuery.ShowColumns(cursor.readTableName());
    }
    if (cursor.accept("CREATE")) {
      CatalogEntry.Kind kind = new CatalogParser(cursor).parseRelationKind();
      return new MetadataQuery.ShowCreate(cursor.readTableName(), kind);
    }
    throw cursor.createSyntaxError(
        "CATALOGS, SCHEMAS, TABLES, VIEWS, GRANTS, COLUMNS FROM or CREATE");
  }

  private boolean acceptContainerKeyword() {
    return cursor.accept("FROM") || cursor.accept("IN");
  }

  private Optional<LikePattern> parsePattern() {
    if (!cursor.accept("LIKE")) {
      return Optional.empty();
    }
    Token text = cursor.readString();
    return Optional.of(
        new LikePattern(
            text, cursor.accept("ESCAPE") ? Optional.of(cursor.readString()) : Optional.empty()));
  }
}
