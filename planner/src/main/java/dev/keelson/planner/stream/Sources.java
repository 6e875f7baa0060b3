package dev.keelson.planner.stream;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.NodeAnalysis;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.FiniteStream;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableRefresh;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.VersionedStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The tables that a stream job reads. All scans of an unbounded table share one reader, so that
 * they see the same prefix of it at every checkpoint.
 */
final class Sources {
  private static final Set<TypeKind> TIME_KINDS =
      Set.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMP_TZ, TypeKind.DATE);

  private final TableScans tables;
  private final Map<LogicalNode, List<PinnedSplit>> splits;
  private final Map<String, List<LogicalNode>> scansByTable = new LinkedHashMap<>();
  private final Set<String> versionedTableNames = new HashSet<>();
  private final NodeAnalysis<Boolean> unboundedness =
      new NodeAnalysis<>() {
        @Override
        protected Boolean computeResult(LogicalNode node) {
          return node.getKind() == PlanNode.KindCase.SCAN
              ? tables.getSource(node) instanceof TableSource.Unbounded
              : node.getInputs().stream().anyMatch(this::getResult);
        }
      };

  Sources(LogicalPlan plan, TableScans tables, Map<LogicalNode, List<PinnedSplit>> splits) {
    this.tables = tables;
    this.splits = splits;
    for (LogicalNode node : plan.listNodes()) {
      if (node.getOperator().getStream().hasTemporalJoin()) {
        versionedTableNames.add(node.getOperator().getStream().getTemporalJoin().getTableName());
      }
      if (node.getKind() == PlanNode.KindCase.SCAN && isUnbounded(node)) {
        if (TableRefresh.isRefreshed(getTable(node))) {
          throw RelationPlanner.createUnsupportedError(
              node,
              "'%s' on table %s, which it reads as a stream"
                  .formatted(TableRefresh.CACHE, getTable(node).getName()));
        }

        scansByTable.computeIfAbsent(getTable(node).getName(), _ -> new ArrayList<>()).add(node);
      }
    }
  }

  /** Returns whether a node of the logical plan depends on an unbounded table. */
  boolean isUnbounded(LogicalNode node) {
    return unboundedness.getResult(node);
  }

  /**
   * Returns whether the job reads all rows of {@code node} before its effective watermark advances.
   */
  boolean isFinite(LogicalNode node) {
    return tables.listSources(new LogicalPlan(List.of(node))).stream()
        .allMatch(
            source -> source instanceof TableSource.Bounded || source instanceof FiniteStream);
  }

  /** Returns whether {@code node} depends on a table whose versions a sink must get whole. */
  boolean readsVersions(LogicalNode node) {
    return tables.listSources(new LogicalPlan(List.of(node))).stream()
        .anyMatch(source -> source instanceof VersionedStream stream && stream.emitsRetractions());
  }

  List<ScanSplit> listSplits(LogicalNode boundedScan) {
    return splits.getOrDefault(boundedScan, List.of()).stream().map(PinnedSplit::getSplit).toList();
  }

  boolean hasVersionedTable() {
    return !versionedTableNames.isEmpty();
  }

  boolean hasWatermark() {
    return hasVersionedTable()
        || scansByTable.values().stream()
            .flatMap(List::stream)
            .anyMatch(scan -> findEventTime(scan).isPresent());
  }

  /**
   * Returns the column or the field, among the output of a scan, that its table's watermark is
   * declared on. The watermark does not bound the rows that a change deletes.
   */
  Optional<Expression> findEventTime(LogicalNode scan) {
    TableDefinition table = getTable(scan);
    int column = scan.getOperator().getScan().getColumnsList().indexOf(findWatermarkColumn(table));
    if (column < 0
        || !(tables.getSource(scan) instanceof TableSource.Unbounded source)
        || source.emitsRetractions()
        || Connectors.hasCapability(table, TableCapability.KEYED_CHANGES)) {
      return Optional.empty();
    }
    return Optional.of(
        table.getWatermarkFieldsCount() > 0
            ? Expressions.remapColumns(table.getEventTime(), _ -> column)
            : scan.getColumn(column));
  }

  /**
   * Returns column {@code column} of a scan's table, in terms of the columns that its reader can
   * emit.
   */
  static Expression expandColumn(TableDefinition table, int column) {
    return isComputedColumn(table, column)
        ? table.getEventTime()
        : Expressions.createColumn(column, table.getColumns(column).getType());
  }

  private static boolean isComputedColumn(TableDefinition table, int column) {
    return table.hasEventTime()
        && table.getWatermarkFieldsCount() == 0
        && column == findWatermarkColumn(table);
  }

  /**
   * Returns the source node of each unbounded table, by name.
   *
   * @param retentionMicros how long state outlives the watermark; empty if it is kept forever
   * @param keepsLateRecords whether late records go to a dead-letter table, with all their columns
   * @param idleTimeout when a table without records stops holding the effective watermark back;
   *     zero for never
   * @param maxClockSkew how far a plausible event time may be ahead of a worker's clock
   * @param maxVersionDelay how long after its time a version may be appended; zero for no bound
   */
  Map<String, LogicalNode> createSourceNodes(
      OptionalLong retentionMicros,
      boolean keepsLateRecords,
      Duration idleTimeout,
      Duration maxClockSkew,
      Duration maxVersionDelay) {
    Map<String, LogicalNode> nodes = new LinkedHashMap<>();
    scansByTable.forEach(
        (name, scans) -> {
          TableDefinition table = getTable(scans.getFirst());
          SortedSet<Integer> columns = new TreeSet<>();
          scans.stream()
              .flatMap(scan -> scan.getOperator().getScan().getColumnsList().stream())
              .forEach(
                  column ->
                      Expressions.findColumns(expandColumn(table, column)).stream()
                          .forEach(columns::add));
          SourceNode.Builder source = SourceNode.newBuilder().setSourceId(name).setTable(table);
          if (isComputedColumn(table, table.getColumnsCount() - 1)) {
            source.getTableBuilder().removeColumns(table.getColumnsCount() - 1);
          }
          source.setIsChanging(getUnboundedTable(name).emitsRetractions());
          source.setHasVersions(versionedTableNames.contains(name));
          source.setMaxVersionDelayMillis(source.getHasVersions() ? maxVersionDelay.toMillis() : 0);
          if (retentionMicros.isPresent()
              && (source.getHasVersions()
                  || scans.stream().anyMatch(scan -> findEventTime(scan).isPresent()))) {
            if (keepsLateRecords && !source.getHasVersions()) {
              addUnreadColumns(source.getTableBuilder(), columns);
            }
            setEventTime(source, columns)
                .setIdleTimeoutMillis(idleTimeout.toMillis())
                .setMaxClockSkewMillis(maxClockSkew.toMillis())
                .setWatermarkDelayMicros(
                    table.getWatermarkDelayMicros()
                        + (source.getHasVersions() ? 0 : retentionMicros.getAsLong()));
          }
          StreamNode.Builder operator =
              StreamNode.newBuilder().setSource(source.addAllColumns(columns));
          List<TypeDescriptor> types =
              columns.stream()
                  .map(column -> source.getTable().getColumns(column).getType())
                  .toList();
          if (source.getIsChanging()) {
            types = Nodes.concatenate(types, List.of(Expressions.BIGINT));
          }
          nodes.put(
              name,
              LogicalNode.create(PlanNode.newBuilder().setStream(operator), types).setName(name));
        });
    return nodes;
  }

  /**
   * An event whose time cannot be computed counts as one without a time, so it can become a dead
   * letter.
   */
  private static SourceNode.Builder setEventTime(
      SourceNode.Builder source, SortedSet<Integer> columns) {
    TableDefinition table = source.getTable();
    Expression time =
        Expressions.remapColumns(
            table.hasEventTime()
                ? table.getEventTime()
                : expandColumn(table, findWatermarkColumn(table)),
            column -> columns.headSet(column).size());
    if (!time.hasColumnIndex()) {
      source.setTimeExpression(Predicates.replaceFailureByNull(time));
    }
    return source
        .setTimeColumn(Expressions.findColumns(time).nextSetBit(0))
        .setIsTimeInDays(Expressions.getTypeKind(time.getType()) == TypeKind.DATE);
  }

  /**
   * Adds the columns that only the dead letter of a late event has. They are read as text, so that
   * a value that the query does not use cannot make its event malformed. Typed formats have no such
   * conversion.
   */
  private static void addUnreadColumns(TableDefinition.Builder table, Set<Integer> columns) {
    boolean isText = Connectors.hasCapability(table.build(), TableCapability.HAS_TEXT_VALUES);
    for (int column = 0; column < table.getColumnsCount(); column++) {
      if (isText && columns.add(column)) {
        table.getColumnsBuilder(column).setType(Expressions.VARCHAR);
      }
    }
  }

  /** Throws if {@code plan} depends on a WATERMARK whose column is no point in time. */
  static void checkTimeColumns(StreamPlan plan, boolean isResumed) {
    for (Stage stage : plan.getStagesList()) {
      PlanNode node = stage.getFragment().getNodes(0);
      SourceNode source = node.getStream().getSource();
      if (!source.hasTimeColumn() || source.hasTimeExpression()) {
        continue;
      }
      DataType type = TypeCodec.decodeType(node.getOutputTypes(source.getTimeColumn()));
      // Earlier releases read any integer as microseconds, and such a job stays resumable.
      if (!TIME_KINDS.contains(type.kind())
          && !(isResumed && type.getLayout() == ColumnLayout.LONG)) {
        throw new KeelsonException(
            ErrorCode.INVALID_SQL,
            "The WATERMARK of table %s is on column %s of type %s; expected TIMESTAMP, TIMESTAMP_LTZ or DATE"
                .formatted(source.getSourceId(), source.getTable().getWatermarkColumn(), type));
      }
    }
  }

  TableSource.Unbounded getUnboundedTable(String name) {
    return (TableSource.Unbounded)
        Objects.requireNonNull(
            tables.getSource(Objects.requireNonNull(scansByTable.get(name)).getFirst()));
  }

  /** A resumed source starts at its checkpoint, and its start options may no longer be valid. */
  List<SourcePositions> resolveStartPositions(List<String> resumedSourceIds) {
    return scansByTable.keySet().stream()
        .map(name -> resolveStartPositions(name, resumedSourceIds.contains(name)))
        .toList();
  }

  private SourcePositions resolveStartPositions(String name, boolean isResumed) {
    SourcePositions.Builder positions = SourcePositions.newBuilder().setSourceId(name);
    if (getUnboundedTable(name) instanceof VersionedStream table) {
      positions.setRange(table.resolveStartRange());
    }
    return positions
        .putAllPositions(isResumed ? Map.of() : getUnboundedTable(name).resolveStartPositions())
        .build();
  }

  private static int findWatermarkColumn(TableDefinition table) {
    return table.getColumnsList().stream()
        .map(FieldDescriptor::getName)
        .toList()
        .indexOf(table.getWatermarkColumn());
  }

  private static TableDefinition getTable(LogicalNode scan) {
    return scan.getOperator().getScan().getTable();
  }
}
