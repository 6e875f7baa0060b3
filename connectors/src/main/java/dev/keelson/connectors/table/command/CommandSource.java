package dev.keelson.connectors.table.command;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.metadata.DroppedFields;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableCommands;
import dev.keelson.spi.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Divides the work of table commands into splits. Reading a split emits only its descriptor, which
 * {@code CommandWriter} executes. A descriptor with a URI is a range of a {@link RewriteManifest},
 * and the one without stands for all other work.
 */
public record CommandSource(
    ConnectorContext context,
    String tableUri,
    Supplier<TableSnapshot> snapshot,
    List<TableCommand> commands)
    implements TableSource.Bounded {
  @Override
  public List<Field> getColumns() {
    return List.of(TableCommands.WORK_COLUMN);
  }

  @Override
  public List<Split> listSplits(int[] columns, List<Expression> conditions) {
    List<Split> splits = new ArrayList<>(List.of(new Split(ByteString.EMPTY, 1, 1, tableUri)));
    if (TableCommands.getGroup(commands.getFirst()) == TableCommands.Group.MAINTENANCE) {
      String manifestUri =
          context.getJobDirectory(context.plannedJobId().orElseThrow())
              + "/rewrites/"
              + UUID.randomUUID();
      try (RewriteManifest manifest =
          new RewriteManifest(context.objectStore().createUpload(manifestUri))) {
        new RewritePlanner(
                commands.stream().anyMatch(TableCommand::hasOptimize),
                DroppedFields.needsErasure(commands),
                manifest::addGroup)
            .planGroups(snapshot.get());
        splits.addAll(manifest.completeSplits(tableUri));
      }
    }
    return splits;
  }

  @Override
  public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
    Column descriptor = ColumnValues.createConstant(DataType.VARBINARY, split.toByteArray(), 1);
    output.addBatch(new RowBatch(1, descriptor).selectColumns(columns));
  }
}
