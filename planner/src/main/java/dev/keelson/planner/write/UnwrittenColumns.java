package dev.keelson.planner.write;

import com.google.common.collect.Lists;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableColumns;
import java.util.List;

/**
 * The columns of a sink that no INSERT names and that no key, partitioning or check needs.
 *
 * @param keptIndexes the indexes of the other columns, in ascending order
 */
record UnwrittenColumns(SinkDefinition sink, List<Integer> keptIndexes) {
  /** Selects among {@code optionalNames}. */
  static UnwrittenColumns findColumns(SinkDefinition sink, List<String> optionalNames) {
    return new UnwrittenColumns(
        sink,
        Nodes.listRange(0, sink.getTable().getColumnsCount()).stream()
            .filter(index -> !isUnwritten(sink, index, optionalNames))
            .toList());
  }

  private static boolean isUnwritten(SinkDefinition sink, int index, List<String> optionalNames) {
    TableDefinition table = sink.getTable();
    String name = table.getColumns(index).getName();
    return sink.getMode() == SinkDefinition.Mode.APPEND
        && table.getRowChecksCount() == 0
        && (sink.getDefaultedColumnsList().contains(index)
            || sink.getOmittedColumnsList().contains(index))
        && TableColumns.findName(optionalNames, name).isPresent()
        && TableColumns.findName(table.getPartitionColumnsList(), name).isEmpty()
        && TableColumns.findName(table.getNotNullColumnsList(), name).isEmpty();
  }

  boolean isEmpty() {
    return keptIndexes.size() == sink.getTable().getColumnsCount();
  }

  /** Returns the sink of a job that has declared only the other columns. */
  SinkDefinition removeColumns() {
    TableDefinition table = sink.getTable();
    return sink.toBuilder()
        .setTable(
            table.toBuilder()
                .clearColumns()
                .addAllColumns(Lists.transform(keptIndexes, table::getColumns)))
        .clearOmittedColumns()
        .addAllOmittedColumns(mapIndexes(sink.getOmittedColumnsList()))
        .clearDefaultedColumns()
        .addAllDefaultedColumns(mapIndexes(sink.getDefaultedColumnsList()))
        .clearPartlyOmittedColumns()
        .addAllPartlyOmittedColumns(mapIndexes(sink.getPartlyOmittedColumnsList()))
        .build();
  }

  private List<Integer> mapIndexes(List<Integer> indexes) {
    return indexes.stream().filter(keptIndexes::contains).map(keptIndexes::indexOf).toList();
  }
}
