package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.schema.MetadataEditor;
import dev.keelson.protocol.plan.TableCommand;
import java.util.List;
import java.util.function.Consumer;

/** The commit of ALTER TABLE. */
record MetadataChange(DeltaSnapshot snapshot, List<TableCommand> commands) implements TableChange {
  @Override
  public void writeEntries(Consumer<JsonNode> output) {
    DeltaMetadata metadata = MetadataEditor.applyCommands(snapshot, commands);
    DeltaTransactions.checkRetention(snapshot.getTableUri(), metadata);
    DeltaProtocol.createUpgradeEntry(snapshot, metadata).ifPresent(output);
    output.accept(metadata.createEntry());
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
