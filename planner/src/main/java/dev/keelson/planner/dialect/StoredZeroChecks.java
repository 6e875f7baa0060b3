package dev.keelson.planner.dialect;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.rex.RexNode;

/**
 * Selects the stored columns whose zeros a script's queries take as positive, and makes their scans
 * fail at a -0.0; see journal/trino-dialect.md. Not thread-safe.
 */
public final class StoredZeroChecks {
  /** What the columns of a scan in a bound query belong to. */
  public enum Origin {
    TABLE,
    QUERY,
    /** The target of a correction, whose conditions may be applied to other scans too. */
    CORRECTED_TABLE
  }

  /** Without {@code tableName}, it is the column of that name in every table of a query. */
  private record StoredColumn(Optional<String> tableName, String columnName) {}

  /** The index is the id in {@link StoredSigns}. */
  private final List<StoredColumn> columns = new ArrayList<>();

  /** A condition reads these columns, so it may keep their zeros from a division. */
  private final Set<Integer> guardedIds = new HashSet<>();

  private boolean isEnabled;
  private boolean hasChangedScan;

  /** Precedes the first query. Only the scans of a batch job have the check. */
  public void enableChecks() {
    isEnabled = true;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  public boolean hasChangedScan() {
    return hasChangedScan;
  }

  /** Returns the signs of {@code fields}, which are the first columns of {@code rows}. */
  List<RexNode> listSigns(List<Field> fields, Supplier<LogicalNode> rows, Origin origin) {
    if (fields.stream().noneMatch(field -> hasFloatingPoint(field.type()))) {
      return Collections.nCopies(fields.size(), ZeroSigns.UNKNOWN);
    }
    LogicalNode node = rows.get();
    return IntStream.range(0, fields.size())
        .mapToObj(
            index ->
                hasFloatingPoint(fields.get(index).type())
                    ? traceColumn(node, index, fields.get(index).name(), origin)
                    : ZeroSigns.UNKNOWN)
        .toList();
  }

  private static boolean hasFloatingPoint(DataType type) {
    return type.isFloatingPoint()
        || type.fields().stream().anyMatch(field -> hasFloatingPoint(field.type()));
  }

  private RexNode traceColumn(LogicalNode rows, int columnIndex, String name, Origin origin) {
    LogicalNode node = rows;
    int index = columnIndex;
    boolean isFiltered = false;
    while (node.getOperator().hasProject()) {
      ProjectNode project = node.getOperator().getProject();
      Expression value = project.getProjections(index);
      if (!value.hasColumnIndex()) {
        return ZeroSigns.UNKNOWN;
      }
      isFiltered |= project.hasCondition();
      index = value.getColumnIndex();
      node = node.getInput(0);
    }
    if (!node.getOperator().hasScan()) {
      // These are the rows of a changelog, or the joined rows of a MERGE.
      return origin == Origin.QUERY
          ? ZeroSigns.UNKNOWN
          : createSign(new StoredColumn(Optional.empty(), name), true);
    }
    ScanNode scan = node.getOperator().getScan();
    return createSign(
        new StoredColumn(
            Optional.of(scan.getTable().getName()),
            scan.getTable().getColumns(scan.getColumns(index)).getName()),
        isFiltered || origin == Origin.CORRECTED_TABLE);
  }

  private RexNode createSign(StoredColumn column, boolean isDerived) {
    int id = Nodes.findOrAdd(columns, column);
    return StoredSigns.createPlaceholder(
        isDerived ? List.of(id, StoredSigns.DERIVED_ID) : List.of(id));
  }

  /**
   * Returns the ids of the columns to check. A division is checked only if it would otherwise fail
   * at a zero of either sign, because the check also fails for a row that the query drops.
   */
  Set<Integer> selectColumns(ZeroSignRewriter.SignUses uses) {
    guardedIds.addAll(StoredSigns.collectIds(uses.conditionSigns()));
    Set<Integer> ids = StoredSigns.collectIds(uses.textSigns());
    uses.divisorSigns().stream()
        .filter(StoredSigns::isStored)
        .map(sign -> StoredSigns.collectIds(List.of(sign)))
        .filter(divisorIds -> Collections.disjoint(divisorIds, guardedIds))
        .forEach(ids::addAll);
    ids.remove(StoredSigns.DERIVED_ID);
    return ids;
  }

  /** Adds the check of the columns with {@code ids} to the scans that {@code query} reads. */
  void addChecks(LogicalNode query, Set<Integer> ids) {
    if (ids.isEmpty()) {
      return;
    }
    for (LogicalNode node : new LogicalPlan(List.of(query)).listNodes()) {
      TableDefinition table = node.getOperator().getScan().getTable();
      List<String> names =
          table.getColumnsList().stream()
              .map(FieldDescriptor::getName)
              .filter(name -> !table.getPositiveZeroColumnsList().contains(name))
              .filter(name -> ids.stream().anyMatch(id -> isColumn(columns.get(id), table, name)))
              .toList();
      if (!names.isEmpty()) {
        PlanNode.Builder operator = node.getOperator().toBuilder();
        operator.getScanBuilder().getTableBuilder().addAllPositiveZeroColumns(names);
        node.setOperator(operator);
        hasChangedScan = true;
      }
    }
  }

  private static boolean isColumn(StoredColumn column, TableDefinition table, String name) {
    return column.columnName().equals(name)
        && column.tableName().map(table.getName()::equals).orElse(true);
  }
}
