package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.scan.TableDefinitions;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.ChangelogPlans;
import dev.keelson.planner.sql.Relation;
import dev.keelson.planner.sql.VersionedRows;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.TableVersion;
import dev.keelson.spi.Changelog;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableRefresh;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.VersionedStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A declared table. Its source is created on first use, and then pins one version. */
public final class Table implements Relation {
  private final Token name;
  private final TableDefinition definition;

  /** Whether the declaration has OR REPLACE, so that the job replaces the stored table. */
  private final boolean isReplaced;

  private final ConnectorRegistry connectors;
  private final TableScans scans;
  private Optional<Future<?>> prefetch = Optional.empty();
  private @Nullable TableSource source;
  private @Nullable List<Field> scannedColumns;
  private @Nullable DeclaredColumns columns;

  // All references to a changelog share these nodes, and so their state.
  private @Nullable LogicalNode currentRows;
  private @Nullable VersionedRows versions;

  private @Nullable Token decimalWithoutPrecision;
  private ResumedColumns resumedSinkColumns = new ResumedColumns(List.of());
  private boolean keepsSinkColumns;
  private boolean hasResumedColumns;
  private List<FieldDescriptor> declaredSinkColumns = List.of();
  private boolean isUsed;
  private boolean isRead;
  private boolean isWritten;
  private boolean isNew;
  private boolean usesStoredLayout;
  private Optional<SinkDefinition.Mode> pendingCreation = Optional.empty();

  /** Creates a table that records the source of each of its scans in {@code scans}. */
  Table(
      Token name,
      TableDefinition definition,
      boolean isReplaced,
      ConnectorRegistry connectors,
      TableScans scans) {
    this.name = name;
    this.definition = definition;
    this.isReplaced = isReplaced;
    this.connectors = connectors;
    this.scans = scans;
  }

  public Token getName() {
    return name;
  }

  @Override
  public List<Field> getColumns() {
    return getDeclaredColumns().fields();
  }

  /** Precedes every use of a table that may have computed columns. */
  void compileComputedColumns(DeclaredColumns.Compiler compiler) {
    if (definition.getComputedColumnsCount() > 0) {
      columns =
          DeclaredColumns.createStored(TableColumns.getDeclaredColumns(definition))
              .addComputed(name, definition, compiler);
    }
  }

  private DeclaredColumns getDeclaredColumns() {
    if (columns == null) {
      List<Field> scanned = getScannedColumns();
      columns =
          DeclaredColumns.createStored(
              scanned.subList(0, scanned.size() - (isChangelog() ? Changelog.COLUMNS.size() : 0)));
    }
    return columns;
  }

  void prefetchColumns(SchemaPrefetcher prefetcher) {
    if (!isReplaced) {
      prefetch = name.reportErrors(() -> prefetcher.startPrefetch(definition));
    }
  }

  private List<Field> getScannedColumns() {
    if (scannedColumns == null) {
      name.runAction(() -> prefetch.ifPresent(SchemaPrefetcher::waitForPrefetch));
      scannedColumns = name.reportErrors(() -> getSource().getColumns());
    }
    return scannedColumns;
  }

  private boolean isChangelog() {
    return hasCapability(TableCapability.KEYED_CHANGES);
  }

  private boolean isUnbounded() {
    return name.reportErrors(this::getSource) instanceof TableSource.Unbounded;
  }

  @Override
  public LogicalNode getNode() {
    if (!isChangelog()) {
      return computeColumns(createScan());
    }
    if (currentRows == null) {
      currentRows = new ChangelogPlans(createScan(), isUnbounded()).selectCurrentRows();
    }
    return currentRows.addProject(getDeclaredColumns().values());
  }

  private LogicalNode computeColumns(LogicalNode scan) {
    List<Expression> values = new ArrayList<>(getDeclaredColumns().values());
    if (scan.getColumnCount() > getScannedColumns().size()) {
      values.set(
          getDeclaredColumns().findIndex(definition.getWatermarkColumn()),
          scan.getColumns().getLast());
    }
    return scan.addProject(values);
  }

  @Override
  public VersionedRows getVersionedRows() {
    if (!isChangelog() || definition.getWatermarkColumn().isEmpty()) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "FOR SYSTEM_TIME AS OF needs the versions of table %s; expected a changelog, such as 'upsert-kafka' or 'debezium-json', with a PRIMARY KEY and a WATERMARK"
              .formatted(name.value()));
    }
    DeclaredColumns declared = getDeclaredColumns();
    if (versions == null) {
      ChangelogPlans plans = new ChangelogPlans(createScan(), isUnbounded());
      LogicalNode changes = plans.selectVersions();
      LogicalNode node =
          changes.addProject(
              Nodes.concatenate(
                  declared.values(),
                  changes
                      .getColumns()
                      .subList(definition.getColumnsCount(), changes.getColumnCount())));
      versions =
          new VersionedRows(
              definition.getName(),
              node,
              isUnbounded(),
              definition.getPrimaryKeyList().stream().map(declared::findIndex).toList(),
              definition.getPrimaryKeyList(),
              plans.maskDeletionTime(
                  declared.resolveEventTime(definition), node, declared.values()));
    }
    return versions;
  }

  /** Each reference has its own scan, with its own columns and splits. */
  private LogicalNode createScan() {
    if (isReplaced) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "The script both replaces and reads table %s; use CREATE OR REPLACE TABLE ... AS"
              .formatted(name.value()));
    }
    isRead = true;
    // A scan's definition is part of the identity of stream state, which a comment must not change.
    TableDefinition scanned =
        definition.toBuilder().clearComment().clearColumnComments().clearComputedColumns().build();
    TableDefinition table = TableDefinitions.withColumns(scanned, getScannedColumns());
    LogicalNode node =
        Nodes.createScan(
            isUnbounded()
                ? name.reportErrors(() -> getDeclaredColumns().addEventTime(table, !isChangelog()))
                : table);
    scans.addScan(node, getSource());
    return node.setName(name.value());
  }

  void setDecimalWithoutPrecision(Token typeName) {
    decimalWithoutPrecision = typeName;
  }

  /**
   * PostgreSQL's NUMERIC keeps any fraction, but a text reader rounds to the default scale of 0.
   */
  void validateDecimalScale() {
    boolean roundsValues =
        hasCapability(TableCapability.HAS_TEXT_VALUES)
            || hasCapability(TableCapability.ROUNDS_DECIMALS);
    if (decimalWithoutPrecision != null && roundsValues) {
      throw decimalWithoutPrecision.createError(
          ErrorCode.UNSUPPORTED,
          "%s without a precision would round each value to an integer; declare DECIMAL(precision, scale)"
              .formatted(decimalWithoutPrecision.value()));
    }
  }

  private void validateSourceKey() {
    if (getStoredSource() instanceof TableSource.Unbounded
        && definition.getPrimaryKeyCount() > 0
        && !isChangelog()) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          ("Table %s has a PRIMARY KEY, but each record of an unbounded table is read as a new row, not as an upsert. "
                  + "To read upserts and deletions, use 'connector' = 'upsert-kafka' or 'format' = 'debezium-json', or set 'scan.bounded.mode'. "
                  + "If no row is ever deleted, you can also remove the key, and select the latest row of each key with ROW_NUMBER")
              .formatted(name.value()));
    }
  }

  /** Returns whether the script reads one version of a stored table, which may change later. */
  public boolean isReadAsSnapshot(Set<TableSource> scannedSources) {
    return source instanceof TableSource.Bounded
        && scannedSources.contains(source)
        && !TableRefresh.isRefreshed(definition)
        && !hasCapability(TableCapability.IS_IMMUTABLE);
  }

  String getPath() {
    return Connectors.getPath(definition);
  }

  /** Returns a definition with only the declared name and options. */
  TableDefinition getLocation() {
    return TableDefinition.newBuilder()
        .setName(definition.getName())
        .putAllOptions(definition.getOptionsMap())
        .build();
  }

  boolean isRead() {
    return isRead;
  }

  /** Returns the version of a stored table, if a query reads it. */
  OptionalLong findReadVersion() {
    return isRead && source instanceof TableSource.Correctable stored
        ? OptionalLong.of(stored.getVersionNumber())
        : OptionalLong.empty();
  }

  private boolean hasCapability(TableCapability capability) {
    return Connectors.hasCapability(definition, capability);
  }

  /**
   * Tells that the script adds the table to the catalog, so that it has no rows and no storage yet.
   */
  void markNew() {
    isNew = true;
  }

  /** Makes the first INSERT create or replace the stored table by {@code mode}. */
  void deferCreation(SinkDefinition.Mode mode) {
    pendingCreation = Optional.of(mode);
  }

  /** Returns the mode of {@link #deferCreation}, unless an INSERT has taken it. */
  Optional<SinkDefinition.Mode> findPendingCreation() {
    return pendingCreation.filter(_ -> !isWritten);
  }

  boolean isNew() {
    return isNew;
  }

  /** Lets every write omit the stored partitioning and key, as a catalog entry does. */
  void useStoredLayout() {
    usesStoredLayout = true;
  }

  void markUsed() {
    isUsed = true;
  }

  void markWritten() {
    isWritten = true;
  }

  /** Returns the mode of the next INSERT. The first one replaces a table that has OR REPLACE. */
  SinkDefinition.Mode getSinkMode(boolean isOverwrite) {
    if (isReplaced && !isWritten) {
      return SinkDefinition.Mode.REPLACE;
    }
    return findPendingCreation()
        .orElse(isOverwrite ? SinkDefinition.Mode.OVERWRITE : SinkDefinition.Mode.APPEND);
  }

  private TableSource getSource() {
    isUsed = true;
    if (source == null) {
      source =
          isNew
              ? new EmptySource(definition)
              : connectors.createSource(
                  isChangelog() ? Changelog.addColumns(definition) : definition);
    }
    return source;
  }

  /**
   * Returns the definition for an INSERT. Without declared columns it has those of the existing
   * table, or none if the table does not exist yet or cannot infer them.
   */
  public TableDefinition getSinkDefinition() {
    return usesStoredLayout ? getSinkDefinitionWithStoredLayout() : getDeclaredSinkDefinition();
  }

  /**
   * Returns the definition for new rows, with the stored partitioning and key unless they are
   * declared.
   */
  TableDefinition getSinkDefinitionWithStoredLayout() {
    TableDefinition.Builder table = getDeclaredSinkDefinition().toBuilder();
    if (isStored()) {
      TableDefinition stored = getStoredDefinition();
      if (table.getPartitionColumnsCount() == 0) {
        table.addAllPartitionColumns(stored.getPartitionColumnsList());
      }
      if (table.getPrimaryKeyCount() == 0) {
        table.addAllPrimaryKey(stored.getPrimaryKeyList());
      }
    }
    return table.build();
  }

  private TableDefinition getDeclaredSinkDefinition() {
    isUsed = true;
    if (!declaredSinkColumns.isEmpty()) {
      return definition.toBuilder().clearColumns().addAllColumns(declaredSinkColumns).build();
    }
    if (!infersSinkColumns()) {
      return definition;
    }
    return TableDefinitions.withColumns(
        definition,
        keepsSinkColumns ? resumedSinkColumns.selectColumns(getColumns()) : getColumns());
  }

  private boolean infersSinkColumns() {
    return declaredSinkColumns.isEmpty()
        && !isReplaced
        && definition.getColumnsCount() == 0
        && hasCapability(TableCapability.INFERS_COLUMNS)
        && isStored();
  }

  /** An edited script can mean the former or the current positions of the columns. */
  void checkPositionalInsert() {
    if (!keepsSinkColumns
        && !resumedSinkColumns.former().isEmpty()
        && infersSinkColumns()
        && resumedSinkColumns.hasMovedColumn(getColumns())) {
      throw name.createError(
          ErrorCode.SCHEMA_MISMATCH,
          "The resumed job has written table %s in the column order %s, but the table now has %s; name the columns in the INSERT"
              .formatted(
                  name.value(),
                  Lists.transform(resumedSinkColumns.former(), FieldDescriptor::getName),
                  Lists.transform(getColumns(), Field::name)));
    }
  }

  /** Makes an INSERT write {@code columns}, which the stored table may have yet to get. */
  void declareSinkColumns(List<FieldDescriptor> columns) {
    declaredSinkColumns = columns;
  }

  /** Lets an unchanged script write the columns of its resumed job, if the table has got others. */
  void keepSinkColumns(ScriptRequest request) {
    resumedSinkColumns =
        new ResumedColumns(request.findResumedSinkColumns(definition.getName()).orElse(List.of()));
    keepsSinkColumns = request.resumesSameText();
  }

  /** Tells that the definition's columns are those of a resumed job, not those of a declaration. */
  void markResumedColumns() {
    hasResumedColumns = true;
  }

  private TableSource getStoredSource() {
    return getSource() instanceof VersionedStream stream ? stream.getSnapshot() : getSource();
  }

  /** Returns false if the source finds that the table does not exist yet. */
  boolean isStored() {
    try {
      var _ =
          name.reportErrors(this::getStoredSource) instanceof TableSource.Correctable stored
              ? name.reportErrors(stored::getStoredColumns)
              : getColumns();
      return true;
    } catch (KeelsonException e) {
      if (e.getErrorCode() == ErrorCode.PATH_NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }

  /** Throws, at {@code statement}, unless single rows of the table can be removed. */
  void validateCorrection(Token statement) {
    if (!Connectors.hasCapability(definition, TableCapability.REMOVES_ROWS)) {
      throw statement.createError(
          ErrorCode.UNSUPPORTED,
          "Table %s has the connector '%s', which does not support DELETE, UPDATE, MERGE, TRUNCATE, REPLACE WHERE or a PARTITION clause"
              .formatted(name.value(), Connectors.getConnectorName(definition)));
    }
    if (isReplaced) {
      throw statement.createError(
          ErrorCode.UNSUPPORTED,
          "The script both replaces and corrects table %s; declare it without OR REPLACE"
              .formatted(name.value()));
    }
  }

  /**
   * Returns another view of the stored table. {@code editor} gets a definition with only the
   * declared name and options.
   */
  Table deriveTable(UnaryOperator<TableDefinition.Builder> editor) {
    if (!hasCapability(TableCapability.HAS_HISTORY)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Table %s has the connector '%s', which does not support ALTER TABLE, AS OF, DESCRIBE HISTORY, RESTORE, OPTIMIZE or VACUUM"
              .formatted(name.value(), Connectors.getConnectorName(definition)));
    }
    if (isNew || isReplaced) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The script creates or replaces table %s, so only a later script can alter it, maintain it or read its history"
              .formatted(name.value()));
    }
    isUsed = true;
    return new Table(
        name, editor.apply(getLocation().toBuilder()).build(), false, connectors, scans);
  }

  long resolveVersionNumber(TableVersion version) {
    return ((TableSource.Correctable) deriveTable(bare -> bare.setVersion(version)).getSource())
        .getVersionNumber();
  }

  /**
   * A version has its own columns, unless the declared ones differ from the table's current ones.
   * It then has those of the declared columns that existed.
   */
  @Override
  public Relation getVersion(TableVersion version) {
    TableVersion number =
        TableVersion.newBuilder().setNumber(resolveVersionNumber(version)).build();
    Table stored = deriveTable(bare -> bare.setVersion(number));
    if (definition.getColumnsCount() == 0
        || hasResumedColumns
        || TypeCodec.decodeFields(definition.getColumnsList())
            .equals(deriveTable(UnaryOperator.identity()).getColumns())) {
      return stored;
    }
    List<String> storedNames = Lists.transform(stored.getColumns(), Field::name);
    List<FieldDescriptor> declaredColumns =
        definition.getColumnsList().stream()
            .filter(column -> TableColumns.findName(storedNames, column.getName()).isPresent())
            .toList();
    return deriveTable(
        bare ->
            bare.setVersion(number)
                .addAllColumns(
                    declaredColumns.isEmpty() ? definition.getColumnsList() : declaredColumns));
  }

  /** Returns the same version of the table, with its {@link RowIds} as further columns. */
  Relation addRowIds() {
    TableDefinition extended =
        TableDefinitions.withColumns(definition, Nodes.concatenate(getColumns(), RowIds.COLUMNS));
    Table table =
        new Table(name, extended.toBuilder().setHasRowIds(true).build(), false, connectors, scans);
    table.isNew = isNew;
    return table;
  }

  /**
   * Returns the stored columns, partitioning and key, without the constraints that the script
   * declares.
   */
  TableDefinition getStoredDefinition() {
    TableSource.Correctable stored = (TableSource.Correctable) getStoredSource();
    return getLocation().toBuilder()
        .addAllColumns(TypeCodec.encodeFields(name.reportErrors(stored::getStoredColumns)))
        .addAllPartitionColumns(stored.getPartitionColumnNames())
        .addAllPrimaryKey(stored.getKeyColumnNames())
        .build();
  }

  /** Refuses a clause of the declaration that has no effect on how the script uses the table. */
  public void validateUse() {
    if (isRead) {
      validateSourceKey();
      validateDecimalScale();
    }
    if (isReplaced && !isWritten) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "CREATE OR REPLACE TABLE needs AS or an INSERT that gives the new rows of %s; CREATE TABLE only declares a table"
              .formatted(name.value()));
    }
  }

  /** Refuses the options of a table that no query uses, unless they suit a source or a sink. */
  void validateIfUnused() {
    if (isUsed) {
      return;
    }
    try {
      name.reportErrors(this::getSource);
    } catch (KeelsonException sourceError) {
      try {
        connectors.createSink(SinkDefinition.newBuilder().setTable(definition).build());
      } catch (KeelsonException sinkError) {
        sourceError.addSuppressed(sinkError);
        throw sourceError;
      }
    }
  }
}
