package dev.keelson.connectors.table.publish;

import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.protocol.plan.TableCommand;
import java.util.List;
import java.util.function.Consumer;

/** The commit of ALTER TABLE. */
record MetadataChange(TableSnapshot snapshot, List<TableCommand> commands)
    implements ChangePlanner {
  @Override
  public void emitUpdates(Consumer<TableUpdate> output) {
    output.accept(new TableUpdate.SetMetadata(snapshot.alterMetadata(commands)));
  }

  /** Returns Spark's name of the operation, if all commands have the same. */
  @Override
  public String getOperation() {
    if (commands.stream().map(TableCommand::getKindCase).distinct().count() > 1) {
      return "ALTER TABLE";
    }
    return switch (commands.getFirst().getKindCase()) {
      case ADD_COLUMN -> "ADD COLUMNS";
      case RENAME_COLUMN -> "RENAME COLUMN";
      case DROP_COLUMN -> "DROP COLUMNS";
      default -> "SET TBLPROPERTIES";
    };
  }
}
