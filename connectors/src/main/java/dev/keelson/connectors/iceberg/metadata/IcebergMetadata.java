package dev.keelson.connectors.iceberg.metadata;

import com.google.common.base.Suppliers;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableSchema;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.RowRules;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** One of the schemas of a table, with the table's current partitioning and properties. */
public final class IcebergMetadata implements TableMetadata {
  private final String tableName;
  private final org.apache.iceberg.TableMetadata table;
  private final Schema schema;
  private final Supplier<TableSchema> tableSchema;
  private final Supplier<IcebergCodec> codec;

  IcebergMetadata(String tableName, org.apache.iceberg.TableMetadata table, Schema schema) {
    this.tableName = tableName;
    this.table = table;
    this.schema = schema;
    IcebergTypes types = new IcebergTypes(tableName);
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

  @Override
  public List<String> getPrimaryKey() {
    return IcebergSchemas.getPrimaryKey(table, schema);
  }

  /** Its {@code changes} are those that no commit has applied. */
  org.apache.iceberg.TableMetadata getTable() {
    return table;
  }

  /** Returns the write defaults of format version 3. */
  public RowRules describeDefaults() {
    IcebergTypes types = new IcebergTypes(tableName);
    Map<String, Supplier<String>> defaults = new HashMap<>();
    for (Types.NestedField column : schema.columns()) {
      if (column.writeDefault() != null) {
        defaults.put(column.name(), () -> types.formatLiteral(column, column.writeDefault()));
      }
    }
    return new RowRules(getSchema().getFields(), Map.of(), Map.of(), defaults);
  }

  @Override
  public boolean isAppendOnly() {
    return false;
  }

  @Override
  public boolean mayHaveDeletedRows() {
    return true;
  }

  /** The format has no conditions besides required fields. */
  @Override
  public void checkRulesEnforced(TableDefinition definition) {}
}
