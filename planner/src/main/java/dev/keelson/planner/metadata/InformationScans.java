package dev.keelson.planner.metadata;

import com.google.common.collect.Lists;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.metadata.CatalogListing.Item;
import dev.keelson.planner.scan.SplitListing;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.planner.sql.Relation;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.option.SqlDialect;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A script's scans of the information schema. Describing a table can take a storage request, so the
 * rows are computed only after the optimizer has moved the query's conditions to the scan.
 */
public final class InformationScans {
  /** Marks a scan, also in a copy of the plan, with its index in {@code targets}. */
  private static final String INDEX_OPTION = "information-scan";

  private static final int ENTRIES_PER_CHUNK = 1024;

  private record Target(
      InformationTable table, List<CatalogListing> catalogs, SqlDialect dialect) {}

  private final ConnectorContext context;

  private final TableScans scans;
  private final Supplier<SqlDialect> dialect;
  private final List<Target> targets = new ArrayList<>();
  private final SortedMap<String, String> failuresByName = new ConcurrentSkipListMap<>();

  /** {@code dialect} gives that of the query that is being compiled. */
  public InformationScans(
      ConnectorContext context, TableScans scans, Supplier<SqlDialect> dialect) {

    this.dialect = dialect;
    this.context = context;

    this.scans = scans;
  }

  public Relation createRelation(InformationTable table, List<CatalogListing> catalogs) {
    return new Relation() {
      @Override
      public List<Field> getColumns() {
        return table.getColumns();
      }

      @Override
      public LogicalNode getNode() {
        TableDefinition definition =
            table.getDefinition().toBuilder()
                .putOptions(INDEX_OPTION, Integer.toString(targets.size()))
                .build();
        targets.add(new Target(table, catalogs, dialect.get()));
        return Nodes.createScan(definition).setName(definition.getName());
      }
    };
  }

  /** Gives their rows to the scans in the simplified {@code plan}. */
  public void resolveScans(LogicalPlan plan) {
    if (targets.isEmpty()) {
      return;
    }
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      if (scans.getSource(node) == null
          && node.getOperator().getScan().getTable().getOptionsMap().get(INDEX_OPTION)
              instanceof String index) {
        resolveScan(
            node,
            targets.get(Integer.parseInt(index)),
            SplitListing.listConditions(node, consumers));
      }
    }
  }

  public List<String> listWarnings() {
    return failuresByName.isEmpty()
        ? List.of()
        : List.of(
            "The information schema omits %d tables, views or catalogs that cannot be described, such as %s: %s"
                .formatted(
                    failuresByName.size(),
                    failuresByName.firstKey(),
                    failuresByName.get(failuresByName.firstKey())));
  }

  private void resolveScan(LogicalNode scan, Target target, List<Expression> conditions) {
    try (ScanRows rows = new ScanRows(scan, context, scans)) {
      for (CatalogListing catalog :
          selectItems(List.of(), target.catalogs(), CatalogListing::getCatalogName, conditions)) {
        try {
          addCatalogRows(target, catalog, conditions, rows);
        } catch (KeelsonException e) {
          // The outage of one external catalog must not hide the others from a client that lists
          // all.
          if (target.catalogs().size() == 1
              || catalog instanceof ClusterListing
              || !(isPermanent(e) || e.getErrorCode() == ErrorCode.SERVICE_UNAVAILABLE)) {
            throw e;
          }
          failuresByName.put(catalog.getCatalogName(), String.valueOf(e.getMessage()));
        }
      }
      rows.replaceScan();
    }
  }

  private void addCatalogRows(
      Target target, CatalogListing catalog, List<Expression> conditions, ScanRows rows) {
    Map<String, Item> schemasByName = new TreeMap<>();
    catalog
        .listSchemas(findSchemaLiterals(conditions))
        .forEach(schema -> schemasByName.put(schema.name(), schema));
    schemasByName.put(
        CatalogEditor.INFORMATION_SCHEMA, Item.createSchema(CatalogEditor.INFORMATION_SCHEMA));
    for (Item schema :
        selectItems(
            List.of(catalog.getCatalogName()),
            List.copyOf(schemasByName.values()),
            Item::name,
            conditions)) {
      List<String> names = List.of(catalog.getCatalogName(), schema.name());
      if (target.table() == InformationTable.SCHEMATA) {
        rows.addRows(target.table().listRows(names, schema, target.dialect()));
        continue;
      }
      List<Item> members =
          schema.name().equals(CatalogEditor.INFORMATION_SCHEMA)
              ? InformationTable.listOwnTables()
              : catalog.listMembers(schema.name());
      for (List<Item> chunk : Lists.partition(members, ENTRIES_PER_CHUNK)) {
        Cancellation.checkInterrupt();
        ParallelRequests.mapInParallel(
                selectItems(names, chunk, Item::name, conditions),
                item -> listRows(target, Nodes.concatenate(names, List.of(item.name())), item))
            .forEach(rows::addRows);
      }
    }
  }

  /** Returns the strings that {@code conditions} compare with the name of the schema. */
  private static Set<String> findSchemaLiterals(List<Expression> conditions) {
    return conditions.stream()
        .map(condition -> condition.getCall().getArgumentsList())
        .filter(
            operands ->
                operands.stream()
                    .anyMatch(operand -> operand.hasColumnIndex() && operand.getColumnIndex() == 1))
        .flatMap(List::stream)
        .map(operand -> operand.getLiteral().getBytesValue().toStringUtf8())
        .collect(Collectors.toSet());
  }

  /**
   * Applies the conditions that read only {@code parentNames} and the next name, which each item
   * has.
   */
  private static <T> List<T> selectItems(
      List<String> parentNames,
      List<T> items,
      Function<T, String> nameOfItem,
      List<Expression> conditions) {
    int columnCount = parentNames.size() + 1;
    List<Expression> nameConditions =
        conditions.stream()
            .filter(condition -> Expressions.findColumns(condition).length() <= columnCount)
            .toList();
    if (items.isEmpty() || nameConditions.isEmpty()) {
      return items;
    }
    int[] indexes = new int[items.size()];
    int count =
        new ExpressionCompiler(InformationScans.class.getClassLoader())
            .compileFilter(Predicates.tolerateFailure(Expressions.combineConjuncts(nameConditions)))
            .selectRows(
                ColumnValues.createBatch(
                    Collections.nCopies(columnCount, DataType.VARCHAR),
                    items.stream()
                        .map(
                            item -> Nodes.concatenate(parentNames, List.of(nameOfItem.apply(item))))
                        .toList()),
                indexes);
    return Arrays.stream(indexes, 0, count).mapToObj(items::get).toList();
  }

  /**
   * One broken table must not hide the others from a client. An outage fails the query, which can
   * be repeated.
   */
  private List<List<@Nullable Object>> listRows(Target target, List<String> names, Item item) {
    try {
      return target.table().listRows(names, item, target.dialect());
    } catch (KeelsonException e) {
      if (!isPermanent(e)) {
        throw e;
      }
      failuresByName.put(String.join(".", names), String.valueOf(e.getMessage()));
      return List.of();
    }
  }

  private static boolean isPermanent(KeelsonException failure) {
    ErrorCode.Category category = failure.getErrorCode().getCategory();
    return category == ErrorCode.Category.REQUEST || category == ErrorCode.Category.DATA;
  }
}
