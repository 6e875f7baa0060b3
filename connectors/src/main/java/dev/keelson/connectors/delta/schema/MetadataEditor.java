package dev.keelson.connectors.delta.schema;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableColumns;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies the commands of ALTER TABLE to a copy of a table's metadata. */
public final class MetadataEditor {
  private final DeltaSnapshot snapshot;
  private final ObjectNode action;
  private final ObjectNode schema;
  private final ObjectNode configuration;

  /** A view of the nodes above. */
  private final DeltaMetadata edited;

  MetadataEditor(DeltaSnapshot snapshot) {
    this.snapshot = snapshot;
    action = snapshot.getMetadata().deepCopy();
    schema = snapshot.getSchema().deepCopy();
    configuration = action.withObjectProperty("configuration");
    edited = new DeltaMetadata(action, schema);
    if (edited.mapsColumns()) {
      DeltaColumnIds.completeStoredNames(schema);
      DeltaColumnIds.mapNewFields(schema, configuration);
    }
  }

  /**
   * Returns the metadata of {@code snapshot} after {@code commands}, or throws if one is invalid.
   */
  public static DeltaMetadata applyCommands(DeltaSnapshot snapshot, List<TableCommand> commands) {
    MetadataEditor editor = new MetadataEditor(snapshot);
    commands.forEach(editor::applyCommand);
    return ColumnNameCheck.checkReservedNames(snapshot.getTableUri(), editor.createMetadata());
  }

  DeltaMetadata createMetadata() {
    return DeltaMetadata.createMetadata(action, schema);
  }

  private void applyCommand(TableCommand command) {
    switch (command.getKindCase()) {
      case ADD_COLUMN -> addColumn(command.getAddColumn());
      case RENAME_COLUMN -> renameColumn(command.getRenameColumn());
      case DROP_COLUMN -> dropColumn(command.getDropColumn());
      case SET_PROPERTY -> {
        TableCommand.SetProperty property = command.getSetProperty();
        setProperty(property.getKey(), property.hasValue() ? property.getValue() : null);
      }
      default ->
          throw new IllegalArgumentException(command.getKindCase() + " does not edit metadata");
    }
  }

  /** A null {@code value} removes the property. */
  void setProperty(String name, @Nullable String value) {
    String key = TablePropertyCheck.checkChange(snapshot, name, value);
    boolean mappedColumns = edited.mapsColumns();
    if (value == null) {
      configuration.remove(key);
    } else {
      configuration.put(key, TablePropertyCheck.normalizeValue(key, value));
    }
    if (mappedColumns && !edited.mapsColumns()) {
      throw createError(
          ErrorCode.UNSUPPORTED,
          "column mapping cannot be turned off, because the files have the mapped names");
    }
    if (!mappedColumns && edited.mapsColumns()) {
      DeltaColumnIds.mapStoredFields(schema, configuration);
    }
  }

  private void addColumn(TableCommand.AddColumn command) {
    List<Field> columns = TypeCodec.decodeFields(List.of(command.getColumn()));
    String name = command.getColumn().getName();
    if (ColumnProperties.findField(schema, name).isPresent()) {
      if (command.getIgnoresExistingColumn()) {
        return;
      }
      throw createError(ErrorCode.SCHEMA_MISMATCH, "it already has a column " + name);
    }
    ColumnNameCheck.checkNames(snapshot.getTableUri(), columns, edited);
    TableDefinition.Builder declaration = TableDefinition.newBuilder();
    if (command.hasMaxLength()) {
      declaration.putMaxLengths(name, command.getMaxLength());
    }
    if (command.hasComment()) {
      declaration.putColumnComments(name, command.getComment());
    }
    ObjectNode field = (ObjectNode) DeltaSchema.encodeColumns(columns).path("fields").path(0);
    ColumnProperties.addDeclaredProperties(declaration.build(), field);
    schema.withArrayProperty("fields").add(field);
    if (edited.mapsColumns()) {
      DeltaColumnIds.mapNewFields(schema, configuration);
    }
  }

  private void renameColumn(TableCommand.RenameColumn command) {
    ObjectNode field = getField(command.getName());
    String name = field.path("name").asText();
    String newName = command.getNewName();
    if (!name.equalsIgnoreCase(newName)
        && ColumnProperties.findField(schema, newName).isPresent()) {
      throw createError(ErrorCode.SCHEMA_MISMATCH, "it already has a column " + newName);
    }
    checkNoDependentRule(name);
    setProperty(DeltaMetadata.COLUMN_MAPPING_MODE, "name");
    field.put("name", newName);
    UnaryOperator<String> renamer = other -> other.equalsIgnoreCase(name) ? newName : other;
    List<String> partitionNames = edited.getPartitionColumnNames();
    partitionNames.stream().map(renamer).forEach(action.putArray("partitionColumns")::add);
    List<String> key = StoredPrimaryKey.getStoredKey(snapshot.getTableUri(), edited);
    if (!key.isEmpty()) {
      StoredPrimaryKey.setProperty(configuration, key.stream().map(renamer).toList());
    }
    IndexedColumns.replaceListedColumn(configuration, name, Optional.of(newName));
  }

  private void dropColumn(TableCommand.DropColumn command) {
    if (command.getIgnoresMissingColumn()
        && ColumnProperties.findField(schema, command.getName()).isEmpty()) {
      return;
    }
    ObjectNode field = getField(command.getName());
    String name = field.path("name").asText();
    checkNoDependentRule(name);
    setProperty(DeltaMetadata.COLUMN_MAPPING_MODE, "name");
    checkNotListed(name, edited.getPartitionColumnNames(), "partitions the table");
    checkNotListed(
        name,
        StoredPrimaryKey.getStoredKey(snapshot.getTableUri(), edited),
        "is part of the primary key");
    String storedName = field.path("metadata").path(DeltaSchema.PHYSICAL_NAME).asText();
    if (IndexedColumns.listClusteringPaths(snapshot).stream()
        .anyMatch(path -> path.getFirst().equals(storedName))) {
      throw createError(ErrorCode.UNSUPPORTED, "column %s is a clustering column".formatted(name));
    }
    schema.withArrayProperty("fields").removeIf(field::equals);
    if (edited.getColumns().size() == edited.getPartitionColumnNames().size()) {
      throw createError(
          ErrorCode.UNSUPPORTED,
          "%s is its last column that is not a partition column".formatted(name));
    }
    IndexedColumns.replaceListedColumn(configuration, name, Optional.empty());
  }

  private void checkNotListed(String name, List<String> names, String reason) {
    if (TableColumns.findName(names, name).isPresent()) {
      throw createError(
          ErrorCode.UNSUPPORTED,
          "column %s %s; use CREATE OR REPLACE TABLE".formatted(name, reason));
    }
  }

  private void checkNoDependentRule(String name) {
    Optional<String> rule = new StoredRules(snapshot.getTableUri(), edited).findDependentRule(name);
    if (rule.isPresent()) {
      throw createError(
          ErrorCode.UNSUPPORTED, "its %s reads column %s".formatted(rule.get(), name));
    }
  }

  private ObjectNode getField(String name) {
    return (ObjectNode)
        ColumnProperties.findField(schema, name)
            .orElseThrow(
                () ->
                    createError(
                        ErrorCode.SCHEMA_MISMATCH,
                        "it has no column %s; it has %s"
                            .formatted(name, Lists.transform(edited.getColumns(), Field::name))));
  }

  private KeelsonException createError(ErrorCode errorCode, String reason) {
    return new KeelsonException(
        errorCode, "Cannot alter Delta table %s: %s".formatted(snapshot.getTableUri(), reason));
  }
}
