package dev.keelson.connectors.iceberg.metadata;

import com.google.common.base.Suppliers;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSchema;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** One of the schemas of a table, with the table's current partitioning and properties. */
final class IcebergMetadata implements TableMetadata {
  private final String tableUri;
  private final Schema schema;
  private final Supplier<TableSchema> tableSchema;
  private final Supplier<IcebergCodec> codec;

  IcebergMetadata(String tableUri, org.apache.iceberg.TableMetadata table, Schema schema) {
    this.tableUri = tableUri;
    this.schema = schema;
    IcebergTypes types = new IcebergTypes(tableUri);
    tableSchema =
        Suppliers.memoize(
            () -> {
              types.checkNames(schema.columns());
              return new TableSchema(
                  schema.columns().stream().map(types::convertColumn).toList(),
                  listColumnNames(
                      table.spec().fields().stream()
                          .filter(field -> field.transform().isIdentity())
                          .map(PartitionField::sourceId)
                          .toList()));
            });
    codec = Suppliers.memoize(() -> new IcebergCodec(types, table, schema));
  }

  private List<String> listColumnNames(Collection<Integer> ids) {
    return ids.stream()
        .distinct()
        .map(schema.asStruct()::field)
        .filter(Objects::nonNull)
        .map(Types.NestedField::name)
        .toList();
  }

  @Override
  public TableSchema getSchema() {
    return tableSchema.get();
  }

  @Override
  public IcebergCodec getCodec() {
    var _ = getSchema();
    return codec.get();
  }

  /** No engine enforces the identifier fields, so a planner must not rely on them. */
  @Override
  public List<String> getPrimaryKey() {
    return List.of();
  }

  @Override
  public boolean isAppendOnly() {
    return false;
  }

  @Override
  public boolean mayHaveDeletedRows() {
    return true;
  }

  @Override
  public void checkRulesEnforced(TableDefinition table) {
    throw IcebergErrors.createWriteError(tableUri);
  }
}
