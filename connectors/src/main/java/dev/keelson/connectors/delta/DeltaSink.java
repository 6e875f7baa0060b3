package dev.keelson.connectors.delta;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.format.DeltaFormat;
import dev.keelson.connectors.delta.format.DeltaTableSnapshot;
import dev.keelson.connectors.delta.integrity.DetachedCommits;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.FileActionCodec;
import dev.keelson.connectors.delta.schema.ColumnNameCheck;
import dev.keelson.connectors.delta.schema.ColumnProperties;
import dev.keelson.connectors.delta.schema.MetadataActions;
import dev.keelson.connectors.delta.schema.MetadataEditor;
import dev.keelson.connectors.delta.schema.StoredRules;
import dev.keelson.connectors.delta.schema.TablePropertyCheck;
import dev.keelson.connectors.delta.schema.WriteFormats;
import dev.keelson.connectors.table.TableFormatSink;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.LayoutResolver;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.RowRules;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.TableCommands;
import java.util.ArrayList;
import java.util.List;

/** Writes a Delta table. */
final class DeltaSink extends TableFormatSink {
  private final DeltaFormat format;
  private final List<String> ignoredProperties;

  DeltaSink(TableTarget target, DeltaFormat format, List<String> ignoredProperties) {
    super(target);
    this.format = format;
    this.ignoredProperties = ignoredProperties;
  }

  DeltaLog openLog() {
    return new DeltaLog(target.context(), format.getFileFormat(), target.getTableUri());
  }

  @Override
  public TableDefinition resolveColumnNames(TableDefinition table) {
    DeltaSnapshot snapshot = resolveSnapshot();
    TablePropertyCheck.checkProperties(snapshot, ignoredProperties);
    TableDefinition resolved = table;
    if (!definesSchema(snapshot)) {
      TableSnapshot stored = new DeltaTableSnapshot(format, snapshot);
      LayoutResolver.checkDeclaredKey(target, stored.getMetadata());
      // An overwrite compares the stored partition values with its own, and an upsert its keys.
      format
          .getPartitionValueCheck()
          .checkTable(
              stored,
              target.mode() == Mode.OVERWRITE
                  ? target.layout().columns()
                  : Lists.transform(target.keyIndexes(), target.layout().columns()::get));
      TablePropertyCheck.checkDeclaredProperties(
          TablePropertyCheck.getDeclaredProperties(target), snapshot);
      resolved = LayoutResolver.adoptStoredNames(stored.getSchema(), table);
    }
    DeltaMetadata metadata = createMetadata(snapshot);
    if (table.getHasGeneratedKey() && metadata.isEnabled(DeltaMetadata.APPEND_ONLY)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The rows of %s can be updated or deleted, so it cannot have '%s' = 'true'"
              .formatted(table.getName(), DeltaMetadata.APPEND_ONLY));
    }
    ColumnProperties.checkNestedConstraints(metadata.schema(), target);
    return ColumnProperties.decodeSchema(metadata).adoptLengths(resolved);
  }

  @Override
  public ByteString resolveWriteFormat() {
    DeltaSnapshot snapshot = resolveSnapshot();
    List<TableCommand> commands = target.definition().getCommandsList();
    if (!commands.isEmpty()
        && TableCommands.getGroup(commands.getFirst()) == TableCommands.Group.ALTER) {
      // ALTER TABLE accepts a property that Keelson does not implement, so that it can turn that
      // off.
      var _ = MetadataEditor.applyCommands(snapshot, commands);
      return ByteString.EMPTY;
    }
    TablePropertyCheck.checkProperties(snapshot, ignoredProperties);
    DeltaMetadata metadata = createMetadata(snapshot);
    return WriteFormats.createFormat(
            snapshot, metadata, new FileActionCodec(target.getTableUri(), metadata))
        .toByteString();
  }

  @Override
  public RowRules resolveRowRules() {
    return new StoredRules(target.getTableUri(), createMetadata(resolveSnapshot()))
        .translateRules();
  }

  /** Returns the state of the table, which one planning of a job reads once for all its sinks. */
  private DeltaSnapshot resolveSnapshot() {
    DeltaSnapshot snapshot =
        target
            .context()
            .inputVersions()
            .resolveOnce(
                DeltaSnapshot.class,
                List.of(DeltaSink.class, target.getTableUri()),
                () -> {
                  try (DeltaLog log = openLog()) {
                    return log.refreshSnapshot();
                  }
                });
    DeltaProtocol.checkWritable(snapshot);
    return snapshot;
  }

  private boolean definesSchema(DeltaSnapshot snapshot) {
    return SinkModes.definesSchema(target.mode()) || !snapshot.exists();
  }

  /** Returns the metadata that the table will have after the job. */
  private DeltaMetadata createMetadata(DeltaSnapshot snapshot) {
    if (!definesSchema(snapshot)) {
      return snapshot.getTableMetadata();
    }
    DeltaMetadata metadata =
        MetadataActions.createMetadata(target, format.getRetention(), snapshot, false);
    ColumnNameCheck.checkNames(
        target.getTableUri(),
        target.layout().columns(),
        new DeltaMetadata(metadata.action(), snapshot.getSchema()));
    return metadata;
  }

  /** Refuses, without I/O, a definition from which no table can be created. */
  void validateCreation() {
    try (DeltaLog unreadLog = openLog()) {
      var _ = createMetadata(unreadLog.getSnapshot());
    }
  }

  @Override
  public List<String> listWarnings() {
    try (DeltaLog log = openLog()) {
      List<String> warnings = new ArrayList<>(DetachedCommits.listWarnings(log.getFiles()));
      if (target.mode() == Mode.REPLACE && target.layout().partitionIndexes().isEmpty()) {
        List<String> names = resolveSnapshot().getPartitionColumnNames();
        if (!names.isEmpty()) {
          warnings.add(
              "%s will no longer be partitioned; to keep its partitioning, add PARTITIONED BY (%s)"
                  .formatted(target.getDisplayName(), String.join(", ", names)));
        }
      }
      return warnings;
    }
  }
}
