package dev.keelson.connectors.table;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.table.command.CommandSource;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.history.HistorySource;
import dev.keelson.connectors.table.stream.TableStream;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Creates the sources of a table in any {@link TableFormat}. */
public final class TableSources {
  /** What the algorithms give a table of any format. */
  public static final ImmutableSet<TableCapability> CAPABILITIES =
      Sets.immutableEnumSet(
          TableCapability.INFERS_COLUMNS,
          TableCapability.STORES_SCHEMA,
          TableCapability.HAS_FILE_SPLITS,
          TableCapability.REJECTS_ROWS,
          TableCapability.REMOVES_ROWS,
          TableCapability.HAS_HISTORY);

  private TableSources() {}

  /**
   * Returns the table's rows, its history or the work of its commands, as {@code table} selects.
   *
   * @param monitorInterval present if the rows of the latest version are read as a stream
   */
  public static TableSource createSource(
      TableDefinition table,
      ConnectorContext context,
      TableFormat format,
      Optional<Duration> monitorInterval) {
    context.pins().pinTableDuringPlanning(ObjectUris.resolveCanonicalUri(format.getTableUri()));
    if (!table.getIsHistory() && table.getPlannedCommandsCount() == 0) {
      SnapshotSource rows = new SnapshotSource(context, format, table);
      return monitorInterval.isEmpty() || table.hasVersion() || table.getHasRowIds()
          ? rows
          : new TableStream(context, format, monitorInterval.get(), rows, rows::getSnapshot);
    }
    SnapshotSource rows = createStoredColumnSource(table, context, format);
    return table.getIsHistory()
        ? new HistorySource(context, format, rows::getSnapshot)
        : new CommandSource(
            context,
            format.getTableUri(),
            rows::getSnapshot,
            Messages.parseMessages(TableCommand.parser(), table.getPlannedCommandsList()));
  }

  /** Returns whether a row of the existing table has a value other than NULL in {@code column}. */
  public static boolean hasValues(
      TableDefinition table, FieldDescriptor column, ConnectorContext context, TableFormat format) {
    SnapshotSource source = createStoredColumnSource(table, context, format);
    List<String> names = source.getColumns().stream().map(Field::name).toList();
    int[] columns = TableColumns.findName(names, column.getName()).stream().toArray();
    if (columns.length == 0) {
      return false;
    }
    AtomicBoolean hasValue = new AtomicBoolean();
    BatchConsumer checker =
        batch -> {
          if (!IntStream.range(0, batch.getRowCount()).allMatch(batch.getColumn(0)::isNull)) {
            hasValue.set(true);
          }
        };
    for (Split split : source.listSplits(columns, List.of())) {
      source.readSplit(split.descriptor(), columns, checker);
      if (hasValue.get()) {
        return true;
      }
    }
    return false;
  }

  /** Returns a source with the columns that the table stores, instead of the declared ones. */
  private static SnapshotSource createStoredColumnSource(
      TableDefinition table, ConnectorContext context, TableFormat format) {
    return new SnapshotSource(context, format, table.toBuilder().clearColumns().build());
  }
}
