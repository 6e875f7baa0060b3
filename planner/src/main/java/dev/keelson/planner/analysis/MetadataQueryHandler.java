package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.catalog.Warehouse;
import dev.keelson.planner.dialect.ClientTypes;
import dev.keelson.planner.metadata.ColumnDescription;
import dev.keelson.planner.metadata.DdlText;
import dev.keelson.planner.scan.TableDefinitions;
import dev.keelson.planner.script.MetadataQuery;
import dev.keelson.planner.script.MetadataQuery.LikePattern;
import dev.keelson.planner.script.QueryBuilder;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.client.ClientType;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.option.SqlDialect;
import java.util.List;
import java.util.Optional;

/** Returns the result of SHOW or DESCRIBE. */
record MetadataQueryHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<MetadataQuery> {
  @Override
  public void handleStatement(MetadataQuery statement, WritePlanner writes) {
    analysis.markMetadataRead();
    writes.addResult(statement.subject().reportErrors(() -> createResult(statement)));
  }

  private View createResult(MetadataQuery statement) {
    QueryBuilder query =
        new QueryBuilder(statement.subject()).addSyntax("SELECT name FROM (SELECT");
    return switch (statement) {
      case MetadataQuery.ShowCatalogs show -> {
        List<String> names = analysis.getCatalog().getEditor().listVisibleCatalogNames();
        query.addString(names.getFirst());
        names.stream().skip(1).forEach(name -> query.addSyntax("UNION ALL SELECT").addString(name));
        yield listNames(query, show.pattern(), "Catalog");
      }
      case MetadataQuery.ShowSchemas show -> {
        String catalogName =
            show.catalog().map(Token::value).orElseGet(analysis.getScope()::getCatalogName);
        if (!catalogName.equals(TableName.CATALOG_NAME)
            && !analysis.getCatalog().getEditor().hasCatalog(catalogName)) {
          throw ExternalTables.createCatalogError(catalogName);
        }
        yield listNames(
            query
                .addSyntax("schema_name FROM")
                .addIdentifier(catalogName)
                .addSyntax(".information_schema.schemata"),
            show.pattern(),
            "Schema");
      }
      case MetadataQuery.ShowTables show -> {
        String schemaName = getSchemaName(show);
        String catalogName = TableName.parseCatalogName(schemaName);
        boolean isExternal = analysis.getCatalog().getEditor().hasCatalog(catalogName);
        query
            .addSyntax("table_name FROM")
            .addIdentifier(isExternal ? catalogName : TableName.CATALOG_NAME)
            .addSyntax(".information_schema.tables WHERE table_schema =")
            .addString(isExternal ? schemaName.substring(catalogName.length() + 1) : schemaName);
        yield show.showsOnlyViews()
            ? listNames(query.addSyntax("AND table_type = 'VIEW'"), show.pattern(), "View")
            : listNames(query, show.pattern(), "Table");
      }
      case MetadataQuery.ShowColumns show ->
          View.createText(
              List.of("Column", "Type", "Extra", "Comment"),
              ColumnDescription.listColumns(describeRelation(show.subject())).stream()
                  .map(
                      column ->
                          List.of(
                              column.name(),
                              column.typeName(),
                              column.extraInfo(),
                              column.comment()))
                  .toList());
      case MetadataQuery.ShowCreate show -> formatDefinition(show);
      case MetadataQuery.ShowGrants show -> new GrantHandler(analysis).listGrants(show);
      case MetadataQuery.DescribeOutput describe -> describeOutput(describe);
    };
  }

  /** Completes {@code query}, which ends inside a subquery that selects names. */
  private View listNames(QueryBuilder query, Optional<LikePattern> pattern, String columnName) {
    query.addSyntax(") AS listed (name)");
    pattern.ifPresent(like -> query.addSyntax("WHERE name LIKE").addToken(like.text()));
    pattern
        .flatMap(LikePattern::escape)
        .ifPresent(escape -> query.addSyntax("ESCAPE").addToken(escape));
    return queries
        .compileQuery(query.addSyntax("ORDER BY name").buildQuery(), "query")
        .renameColumns(List.of(columnName));
  }

  private View describeOutput(MetadataQuery.DescribeOutput statement) {
    QueryBuilder rows =
        new QueryBuilder(statement.subject())
            .addSyntax(
                "SELECT name, '', '', '', type_name, CAST(0 AS BIGINT), FALSE FROM (VALUES (-1, '', '')");
    statement
        .query()
        .map(query -> queries.compileQuery(query, "query").nameResultColumns())
        .ifPresent(
            output -> {
              List<ClientType> types =
                  ClientTypes.describeResult(output.columns(), output.dialectTypes());
              for (int index = 0; index < output.columns().size(); index++) {
                Field column = output.columns().get(index);
                rows.addSyntax(", (" + index + ",")
                    .addString(column.name())
                    .addSyntax(",")
                    .addString(
                        ClientTypes.formatType(
                            types.isEmpty()
                                ? ClientTypes.describeType(column.type())
                                : types.get(index)))
                    .addSyntax(")");
              }
            });
    return queries
        .compileQuery(
            rows.addSyntax(") AS listed (n, name, type_name) WHERE n >= 0 ORDER BY n").buildQuery(),
            "query")
        .renameColumns(
            List.of("Column Name", "Catalog", "Schema", "Table", "Type", "Type Size", "Aliased"));
  }

  private String getSchemaName(MetadataQuery.ShowTables statement) {
    String name =
        statement
            .schema()
            .map(Token::value)
            .map(analysis.getScope()::qualifySchemaName)
            .or(analysis.getScope()::findSchemaName)
            .orElse("");
    if (name.isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "No schema is in use; add FROM schema, or run USE schema first");
    }
    analysis.requireSchema(name);
    return name;
  }

  private TableDefinition describeExternalTable(ExternalTables.Name name, Token subject) {
    return analysis
        .getExternalTables()
        .findTable(name)
        .filter(Table::isNew)
        .map(table -> table.getSinkDefinition().toBuilder().clearOptions().build())
        .or(() -> name.schema().catalog().describeTable(name.schema().name(), name.simpleName()))
        .orElseThrow(() -> ScriptAnalysis.createNotFoundError(subject));
  }

  private TableDefinition describeRelation(Token name) {
    if (analysis.findExternalName(name.getTableName()).orElse(null)
        instanceof ExternalTables.Name external) {
      return describeExternalTable(external, name);
    }
    ScriptScope scope = analysis.getScope();
    Optional<CatalogEntry> entry =
        scope
            .qualifyName(name.getTableName())
            .filter(_ -> !scope.isLocal(name.getTableName()))
            .flatMap(analysis.getCatalog().getEditor()::findEntry);
    TableDefinition description =
        entry.map(analysis::describeEntry).orElse(TableDefinition.getDefaultInstance());
    if (entry.isPresent() && CatalogEntries.hasTable(entry.get())) {
      return description;
    }
    Relation relation =
        scope
            .findRelation(name.getTableName())
            .orElseThrow(() -> ScriptAnalysis.createNotFoundError(name));
    return TableDefinitions.withColumns(
        relation instanceof Table table ? table.getSinkDefinition() : description,
        relation.getColumns());
  }

  private View formatDefinition(MetadataQuery.ShowCreate statement) {
    if (statement.kind() == CatalogEntry.Kind.TABLE
        && analysis.findExternalName(statement.subject().getTableName()).orElse(null)
            instanceof ExternalTables.Name external) {
      TableDefinition table = describeExternalTable(external, statement.subject());
      return View.createText(
          List.of("Create Table"),
          List.of(
              List.of(
                  DdlText.formatTable(external.getTableName().listWrittenParts(), table, table))));
    }
    CatalogEntry entry = analysis.getCatalogEntry(statement.subject());
    CatalogEntries.requireKind(entry, statement.kind());
    TableName name = TableName.ofEntry(entry);
    CatalogDefinition definition = analysis.getCatalog().getEditor().readDefinition(entry);
    if (entry.getKind() == CatalogEntry.Kind.VIEW) {
      return View.createText(
          List.of("Create View"), List.of(List.of(formatView(entry, definition))));
    }
    String text =
        definition.hasView()
            ? formatView(entry, definition)
            : DdlText.formatTable(
                name.listParts(),
                analysis.describeEntry(entry),
                analysis.getCatalog().describeOptions(entry));
    if (Warehouse.isManaged(entry)) {
      // Another engine that is given the location must find a table there.
      var _ = analysis.getCatalog().findRelation(name);
      text =
          "-- Location: %s\n%s"
              .formatted(analysis.getCatalog().getWarehouse().getPath(entry), text);
    }
    return View.createText(
        List.of(definition.hasView() ? "Create Materialized View" : "Create Table"),
        List.of(List.of(text)));
  }

  /** Names the view's dialect, unless both it and the script have Keelson's. */
  private String formatView(CatalogEntry entry, CatalogDefinition definition) {
    String dialect = definition.getView().getDialect();
    String text = DdlText.formatView(entry, definition);
    return dialect.equals(SqlDialect.KEELSON.getName())
            && analysis.getScope().getDialect() == SqlDialect.KEELSON
        ? text
        : "-- Dialect: %s\n%s".formatted(dialect, text);
  }
}
