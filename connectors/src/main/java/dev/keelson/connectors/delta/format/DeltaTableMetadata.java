package dev.keelson.connectors.delta.format;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.FileActionCodec;
import dev.keelson.connectors.delta.schema.ColumnProperties;
import dev.keelson.connectors.delta.schema.StoredPrimaryKey;
import dev.keelson.connectors.delta.schema.StoredRules;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSchema;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.function.Supplier;

/** Presents a {@link DeltaMetadata} as a {@link TableMetadata}. */
final class DeltaTableMetadata implements TableMetadata {
  private final String tableUri;
  private final DeltaMetadata metadata;
  private final List<ObjectNode> entries;

  // Both are decoded on demand, so that a table with an unsupported type can be replaced.
  private final Supplier<TableSchema> schema;
  private final Supplier<FileActionCodec> codec;

  /** {@code entries} set the metadata in a commit, and are empty if the table already has it. */
  DeltaTableMetadata(String tableUri, DeltaMetadata metadata, List<ObjectNode> entries) {
    this.tableUri = tableUri;
    this.metadata = metadata;
    this.entries = entries;
    schema = Suppliers.memoize(() -> ColumnProperties.decodeSchema(metadata));
    codec = Suppliers.memoize(() -> new FileActionCodec(tableUri, metadata));
  }

  DeltaMetadata getDeltaMetadata() {
    return metadata;
  }

  List<ObjectNode> getEntries() {
    return entries;
  }

  @Override
  public TableSchema getSchema() {
    return schema.get();
  }

  @Override
  public FileActionCodec getCodec() {
    return codec.get();
  }

  @Override
  public List<String> getPrimaryKey() {
    return StoredPrimaryKey.getStoredKey(tableUri, metadata);
  }

  @Override
  public boolean isAppendOnly() {
    return metadata.isEnabled(DeltaMetadata.APPEND_ONLY);
  }

  @Override
  public boolean mayHaveDeletedRows() {
    return metadata.getProperty(DeltaMetadata.DELETION_VECTORS).isPresent();
  }

  @Override
  public void checkRulesEnforced(TableDefinition table) {
    new StoredRules(tableUri, metadata).checkEnforced(table);
  }
}
