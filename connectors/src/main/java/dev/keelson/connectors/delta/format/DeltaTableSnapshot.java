package dev.keelson.connectors.delta.format;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.publish.DeltaTransactions;
import dev.keelson.connectors.delta.schema.MetadataActions;
import dev.keelson.connectors.delta.schema.MetadataEditor;
import dev.keelson.connectors.delta.schema.WriteFormats;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableMarkers;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSchema;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.protocol.plan.TableCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Presents a {@link DeltaSnapshot}, which its log advances in place, as a {@link TableSnapshot}.
 */
public final class DeltaTableSnapshot implements TableSnapshot {
  private final DeltaFormat format;
  private final DeltaSnapshot state;
  private volatile DeltaTableMetadata metadata;

  public DeltaTableSnapshot(DeltaFormat format, DeltaSnapshot state) {
    this.format = format;
    this.state = state;
    metadata = new DeltaTableMetadata(state.getTableUri(), state.getTableMetadata(), List.of());
  }

  DeltaSnapshot getState() {
    return state;
  }

  @Override
  public boolean exists() {
    return state.exists();
  }

  @Override
  public long getVersion() {
    return state.getVersion();
  }

  @Override
  public String getTableId() {
    return state.getMetadata().path("id").toString();
  }

  @Override
  public long getSchemaFingerprint() {
    return state.getSchemaFingerprint();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // It runs per file, and equals would compare the schemas.
  public TableMetadata getMetadata() {
    if (metadata.getDeltaMetadata() != state.getTableMetadata()) {
      metadata = new DeltaTableMetadata(state.getTableUri(), state.getTableMetadata(), List.of());
    }
    return metadata;
  }

  @Override
  public TableMarkers getMarkers() {
    return new DeltaTransactions(state);
  }

  @Override
  public void checkReadable() {
    if (!exists()) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND,
          "Delta table %s does not exist: it has no _delta_log".formatted(state.getTableUri()));
    }
    DeltaProtocol.checkReadable(state);
    TableSchema schema = getSchema();
    for (Field column : schema.getFields()) {
      // Writers disagree on the text of a binary partition value.
      if (column.type().kind() == TypeKind.VARBINARY
          && schema.partitionColumnNames().contains(column.name())) {
        throw DeltaProtocol.createFeatureError(
            state.getTableUri(), "read", List.of("binary partition column " + column.name()));
      }
    }
  }

  @Override
  public void checkWritable() {
    DeltaProtocol.checkWritable(state);
  }

  @Override
  public void forEachFile(Consumer<TableFile> output) {
    state.getFiles().forEachFile(output);
  }

  @Override
  public void forEachCachedFile(Consumer<TableFile> output) {
    state.getFiles().forEachCachedFile(output);
  }

  @Override
  public void forEachEntry(Consumer<FileEntry> output) {
    state.getFiles().forEachAction(output);
  }

  @Override
  public boolean mayHaveFiles() {
    return state.getFiles().mayHaveFiles();
  }

  @Override
  public boolean allowsNewDeletionVectors() {
    return DeltaProtocol.allowsNewDeletionVectors(state);
  }

  @Override
  public TableWriteFormat createWriteFormat(TableMetadata nextMetadata) {
    DeltaTableMetadata next = (DeltaTableMetadata) nextMetadata;
    return WriteFormats.createFormat(state, next.getDeltaMetadata(), next.getCodec());
  }

  @Override
  public TableMetadata defineMetadata(TableTarget target, boolean isStream) {
    return deriveMetadata(
        MetadataActions.createMetadata(target, format.getRetention(), state, isStream),
        Optional.empty());
  }

  @Override
  public TableMetadata alterMetadata(List<TableCommand> commands) {
    return deriveMetadata(MetadataEditor.applyCommands(state, commands), Optional.empty());
  }

  @Override
  public TableMetadata restoreMetadata(
      TableSnapshot restored, Function<String, KeelsonException> errorFactory) {
    DeltaSnapshot earlier = ((DeltaTableSnapshot) restored).state;
    if (DeltaProtocol.supportsDeletionVectors(earlier)
        && !DeltaProtocol.supportsDeletionVectors(state)) {
      throw errorFactory.apply("its feature deletionVectors has been dropped since");
    }
    return deriveMetadata(
        MetadataActions.restoreMetadata(state.getTableMetadata(), earlier.getTableMetadata()),
        MetadataActions.restoreClustering(state, earlier));
  }

  private TableMetadata deriveMetadata(DeltaMetadata next, Optional<ObjectNode> domainEntry) {
    DeltaTransactions.checkRetention(state.getTableUri(), next);
    List<ObjectNode> entries = new ArrayList<>();
    DeltaProtocol.createUpgradeEntry(state, next).ifPresent(entries::add);
    entries.add(next.createEntry());
    domainEntry.ifPresent(entries::add);
    return new DeltaTableMetadata(state.getTableUri(), next, entries);
  }
}
