package dev.keelson.planner.analysis;

import com.google.common.base.Splitter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.catalog.Warehouse;
import dev.keelson.planner.metadata.InformationScans;
import dev.keelson.planner.metadata.TableDescriber;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.planner.sql.StreamFindings;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.BoundedView;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.Privilege;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.ViewInput;
import dev.keelson.protocol.plan.ViewJob;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.StreamOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the statements of a script define. The statement handlers fill it, and the job planners read
 * it.
 */
public final class ScriptAnalysis {
  private final ScriptRequest request;
  private final ConnectorContext context;
  private final ConnectorRegistry connectors;
  private final SchemaPrefetcher prefetcher;
  private final CatalogRelations catalog;
  private final ExternalTables externalTables;
  private final TableDescriber describer;
  private final InformationScans informationScans;
  private final ScriptScope scope;
  private final WritePlanner writes;
  private final TableScans scans = new TableScans();
  private final ScriptOptions options = new ScriptOptions();
  private final StreamFindings streamFindings = new StreamFindings();
  private final List<Table> tables = new ArrayList<>();
  private List<String> jarUris = List.of();
  private @Nullable Token profiledStatement;
  private Optional<ViewJob> viewJob = Optional.empty();
  private List<CatalogEntry> changesAtViewStatement = List.of();
  private boolean hasExplain;
  private boolean readsMetadata;
  private Token position = new Token(Token.Kind.END, "", "", 1, 1);

  ScriptAnalysis(ScriptRequest request, ConnectorContext context, ConnectorRegistry connectors) {
    this.request = request;
    this.context = context;
    this.connectors = connectors;
    this.prefetcher = new SchemaPrefetcher(request.script(), context);
    this.scope = new ScriptScope(scans::readsUnboundedTable, request.getRules());
    this.writes = new WritePlanner(connectors, scope);
    Warehouse warehouse =
        request.catalog().warehouse().orElseGet(() -> new Warehouse(context.storageUri()));
    this.describer = new TableDescriber(connectors, warehouse, request.catalog().cipher());
    this.informationScans = new InformationScans(context, scans, () -> getScope().getDialect());
    this.catalog =
        new CatalogRelations(
            this, new CatalogEditor(request.catalog(), request.session().user()), warehouse);
    this.externalTables = new ExternalTables(this, catalog.getEditor());
    scope.setCatalogResolver(
        catalog::findRelation,
        name ->
            catalog
                .getEditor()
                .findEntryIgnoringGrants(TableName.ofSchema(name))
                .filter(entry -> entry.getKind() == CatalogEntry.Kind.SCHEMA)
                .isPresent());
  }

  ConnectorContext getContext() {
    return context;
  }

  SchemaPrefetcher getPrefetcher() {
    return prefetcher;
  }

  ExternalTables getExternalTables() {
    return externalTables;
  }

  TableDescriber getDescriber() {
    return describer;
  }

  CatalogRelations getCatalog() {
    return catalog;
  }

  /** Follows the addition of the job's last sink. */
  public CatalogTransaction buildCatalogTransaction(boolean isStream) {
    return catalog.buildTransaction(writes.getSinks(), isStream);
  }

  public InformationScans getInformationScans() {
    return informationScans;
  }

  /** Returns whether a query of the script describes the catalog. */
  public boolean readsMetadata() {
    return readsMetadata;
  }

  void markMetadataRead() {
    readsMetadata = true;
  }

  /** Returns the subject of the statement that is being handled. */
  Token getPosition() {
    return position;
  }

  void setPosition(Token subject) {
    position = subject;
  }

  void useSchema(String writtenName) {
    String schemaName = scope.qualifySchemaName(writtenName);
    requireSchema(schemaName);
    scope.setSchemaName(schemaName);
  }

  /** Throws unless the schema exists, in any catalog. */
  void requireSchema(String schemaName) {
    externalTables
        .findSchema(schemaName)
        .ifPresentOrElse(
            ExternalSchema::requireExistence, () -> catalog.getEditor().requireSchema(schemaName));
  }

  /** Returns what {@code name} refers to, if that is in another catalog. */
  Optional<ExternalTables.Name> findExternalName(TableName name) {
    return scope.isLocal(name)
        ? Optional.empty()
        : scope.qualifyName(name).flatMap(externalTables::findName);
  }

  public ScriptRequest getRequest() {
    return request;
  }

  public ConnectorRegistry getConnectors() {
    return connectors;
  }

  public ScriptScope getScope() {
    return scope;
  }

  /** Returns the sinks and results of the job. */
  public WritePlanner getWrites() {
    return writes;
  }

  public TableScans getScans() {
    return scans;
  }

  public ScriptOptions getOptions() {
    return options;
  }

  public StreamFindings getStreamFindings() {
    return streamFindings;
  }

  /** Returns the declared tables, including those whose name a later statement took. */
  public List<Table> getTables() {
    return List.copyOf(tables);
  }

  /** Includes a table of the catalog in the checks of {@link #getTables}. */
  void trackTable(Table table) {
    table.compileComputedColumns(DeclaredColumns.createCompiler(this, false));
    tables.add(table);
  }

  void addTable(Table table) {
    table.prefetchColumns(prefetcher);
    table.compileComputedColumns(DeclaredColumns.createCompiler(this, true));
    tables.add(table);
    scope.putRelation(table.getName().value(), table);
  }

  public Optional<Table> findDeadLetterTable() {
    return findDeadLetterName().flatMap(name -> findTarget(name, false, Privilege.MODIFY));
  }

  Optional<TableName> findDeadLetterName() {
    return StreamOptions.DEAD_LETTER_TABLE
        .getValue(options.getValues())
        .or(() -> BatchOptions.DEAD_LETTER_TABLE.getValue(options.getValues()))
        .map(
            name ->
                scope.findLocalRelation(name).isPresent()
                    ? TableName.createUnqualified(name)
                    : TableName.parseParts(Splitter.on('.').splitToList(name)));
  }

  /** Returns the target of a statement that changes a table. */
  Table getTable(Token name) {
    return getTable(name, Privilege.MODIFY);
  }

  /** Returns the stored table that is the subject of a statement which needs {@code privilege}. */
  Table getTable(Token name, Privilege privilege) {
    return getTarget(name, false, privilege);
  }

  /**
   * Like {@link #getTable}, for an INSERT, which supplies the rows of an earlier CREATE OR REPLACE.
   */
  Table getInsertTarget(Token name) {
    return getTarget(name, true, Privilege.MODIFY);
  }

  private Table getTarget(Token name, boolean isInsert, Privilege privilege) {
    return name.reportErrors(() -> findTarget(name.getTableName(), isInsert, privilege))
        .orElseThrow(
            () ->
                name.createError(
                    ErrorCode.INVALID_SQL,
                    "%s is not a table of the catalog, nor one that CREATE TABLE ... WITH has declared"
                        .formatted(name.value())));
  }

  private Optional<Table> findTarget(TableName name, boolean isInsert, Privilege privilege) {
    return scope.isLocal(name)
        ? scope.findRelation(name).filter(Table.class::isInstance).map(Table.class::cast)
        : scope
            .qualifyName(name)
            .flatMap(qualified -> catalog.findTarget(qualified, isInsert, privilege));
  }

  /**
   * Returns the catalog's name for the subject of a statement that applies only to entries of the
   * catalog.
   */
  Optional<TableName> findCatalogName(Token name) {
    if (scope.isLocal(name.getTableName())) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "%s exists only in this script; expected a table or a view of the catalog"
              .formatted(name.value()));
    }
    return scope.qualifyName(name.getTableName());
  }

  CatalogEntry getCatalogEntry(Token name) {
    return findCatalogName(name)
        .flatMap(catalog.getEditor()::findEntry)
        .orElseThrow(() -> createNotFoundError(name));
  }

  static SqlException createNotFoundError(Token name) {
    return name.createError(ErrorCode.INVALID_SQL, "Table '%s' not found".formatted(name.value()));
  }

  /** Describes {@code entry} as the script's earlier statements leave it. */
  TableDefinition describeEntry(CatalogEntry entry) {
    return catalog
        .findPendingSchema(entry)
        .map(table -> TableDescriber.addComments(table, CatalogEntries.readPublicDefinition(entry)))
        .orElseGet(() -> describer.describeEntry(entry));
  }

  /** Returns the materialized view that the script creates or refreshes. */
  public Optional<ViewJob> findViewJob() {
    return viewJob;
  }

  void setViewJob(ViewJob job) {
    viewJob = Optional.of(job);
    changesAtViewStatement = catalog.getEditor().listChanges();
  }

  boolean hasChangesAfterViewStatement() {
    return !changesAtViewStatement.equals(catalog.getEditor().listChanges());
  }

  void setJarUris(List<String> uris) {
    jarUris = List.copyOf(uris);
  }

  public JobSettings getSettings() {
    return JobSettings.newBuilder()
        .addAllJarUris(jarUris)
        .putAllOptions(options.getValues())
        .setSubmissionTimeMicros(request.submissionTimeMicros())
        .build();
  }

  /** Returns the position of the script's EXPLAIN ANALYZE. */
  public Optional<Token> getProfiledStatement() {
    return Optional.ofNullable(profiledStatement);
  }

  void setProfiledStatement(Token statement) {
    profiledStatement = statement;
  }

  /** A plain EXPLAIN is a batch job even if its statement would be a stream job. */
  public boolean hasExplain() {
    return hasExplain;
  }

  void markExplained() {
    hasExplain = true;
  }

  /** Returns the current columns of the tables and views that the stored {@code view} names. */
  List<ViewInput> listViewInputs(CatalogEntry view) {
    if (view.getKind() == CatalogEntry.Kind.MATERIALIZED_VIEW) {
      catalog.readTablesAsStreams();
    }
    return catalog.getViews().listCurrentInputs(view);
  }

  /** Returns {@code StreamSettings.bounded_views}. */
  public Map<String, BoundedView> listBoundedViews() {
    return getCatalog().getViews().listBoundedViews(getWrites().getPlan());
  }
}
