package dev.keelson.connectors.iceberg;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.iceberg.metadata.IcebergMetadata;
import dev.keelson.connectors.table.TableFormatSink;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.LayoutResolver;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.RowRules;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.TableCommands;
import java.util.List;

/** Writes an Iceberg table. */
final class IcebergSink extends TableFormatSink {
  IcebergSink(TableTarget target) {
    super(target);
  }

  @Override
  public TableDefinition resolveColumnNames(TableDefinition table) {
    TableSnapshot snapshot = resolveSnapshot();
    if (definesSchema(snapshot)) {
      return table;
    }
    LayoutResolver.checkDeclaredKey(target, snapshot.getMetadata());
    return LayoutResolver.adoptStoredNames(snapshot.getSchema(), table);
  }

  @Override
  public ByteString resolveWriteFormat() {
    TableSnapshot snapshot = resolveSnapshot();
    List<TableCommand> commands = target.definition().getCommandsList();
    if (!commands.isEmpty()) {
      if (TableCommands.getGroup(commands.getFirst()) != TableCommands.Group.ALTER) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "RESTORE, OPTIMIZE and VACUUM are not supported for %s; use the maintenance of its catalog or of another engine"
                .formatted(target.getDisplayName()));
      }
      var _ = snapshot.alterMetadata(commands);
      return ByteString.EMPTY;
    }
    TableWriteFormat format = snapshot.createWriteFormat(resolveMetadata(snapshot));
    if (target.mode() == SinkDefinition.Mode.OVERWRITE
        && format.getPartitionFieldsList().stream()
            .anyMatch(field -> !field.getTransform().matches("identity|void"))) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "INSERT OVERWRITE is not supported for %s, which is partitioned by a transform; use INSERT INTO ... REPLACE WHERE"
              .formatted(target.getDisplayName()));
    }
    return format.toByteString();
  }

  @Override
  public RowRules resolveRowRules() {
    TableSnapshot snapshot = resolveSnapshot();
    return definesSchema(snapshot)
        ? RowRules.NONE
        : ((IcebergMetadata) snapshot.getMetadata()).describeDefaults();
  }

  /** Returns the state of the table, which one planning of a job reads once for all its sinks. */
  private TableSnapshot resolveSnapshot() {
    TableSnapshot snapshot =
        target
            .context()
            .inputVersions()
            .resolveOnce(
                TableSnapshot.class,
                List.of(IcebergSink.class, target.getTableUri()),
                () -> {
                  try (TableLog log = target.openLog()) {
                    return log.refreshSnapshot();
                  }
                });
    snapshot.checkWritable();
    return snapshot;
  }

  private boolean definesSchema(TableSnapshot snapshot) {
    return SinkModes.definesSchema(target.mode()) || !snapshot.exists();
  }

  private TableMetadata resolveMetadata(TableSnapshot snapshot) {
    return definesSchema(snapshot)
        ? snapshot.defineMetadata(target, false)
        : snapshot.getMetadata();
  }
}
