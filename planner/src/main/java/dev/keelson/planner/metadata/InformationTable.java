package dev.keelson.planner.metadata;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.CatalogEntry.Kind;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.option.SqlDialect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of {@code information_schema}. Each row starts with the name of a schema or a table.
 */
public enum InformationTable {
  SCHEMATA("catalog_name schema_name", "comment"),
  TABLES("table_catalog table_schema table_name", "table_type comment"),
  VIEWS("table_catalog table_schema table_name", "view_definition"),
  COLUMNS(
      "table_catalog table_schema table_name",
      "column_name ordinal_position column_default is_nullable data_type comment extra_info");

  private final ImmutableList<String> columnNames;

  InformationTable(String nameColumns, String otherColumns) {

    columnNames = ImmutableList.copyOf(Splitter.on(' ').split(nameColumns + " " + otherColumns));
  }

  public static Optional<InformationTable> findTable(String simpleName) {
    return Stream.of(values())
        .filter(table -> table.getName().simpleName().equals(simpleName))
        .findFirst();
  }

  /** Returns the tables of the information schema itself. */
  static List<CatalogListing.Item> listOwnTables() {
    return Stream.of(values())
        .map(
            table ->
                CatalogListing.Item.createWithoutText(
                    table.getName().simpleName(), Kind.TABLE, table::getDefinition))
        .sorted(Comparator.comparing(CatalogListing.Item::name))
        .toList();
  }

  TableName getName() {
    return new TableName(CatalogEditor.INFORMATION_SCHEMA, name()).toLowerCase();
  }

  List<Field> getColumns() {
    return columnNames.stream()
        .map(
            name ->
                new Field(
                    name, name.equals("ordinal_position") ? DataType.BIGINT : DataType.VARCHAR))
        .toList();
  }

  TableDefinition getDefinition() {
    return TableDefinition.newBuilder()
        .setName(getName().toString())
        .addAllColumns(TypeCodec.encodeFields(getColumns()))
        .build();
  }

  /** Returns the rows of {@code item}, whose catalog, schema and table have {@code names}. */
  List<List<@Nullable Object>> listRows(
      List<String> names, CatalogListing.Item item, SqlDialect dialect) {
    return switch (this) {
      case SCHEMATA -> List.of(createRow(names, Strings.emptyToNull(item.comment().get())));
      case TABLES ->
          List.of(
              createRow(
                  names,
                  // Trino's clients know only two types.
                  item.kind() == Kind.TABLE
                          || (item.kind() == Kind.MATERIALIZED_VIEW && dialect == SqlDialect.TRINO)
                      ? "BASE TABLE"
                      : item.kind().name().replace('_', ' '),
                  Strings.emptyToNull(item.comment().get())));
      case VIEWS ->
          item.kind() == Kind.VIEW ? List.of(createRow(names, item.viewSql().get())) : List.of();
      case COLUMNS -> {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (ColumnDescription column : ColumnDescription.listColumns(item.description().get())) {
          rows.add(
              createRow(
                  names,
                  column.name(),
                  rows.size() + 1L,
                  null,
                  column.isNullable() ? "YES" : "NO",
                  column.typeName(),
                  Strings.emptyToNull(column.comment()),
                  Strings.emptyToNull(column.extraInfo())));
        }
        yield rows;
      }
    };
  }

  private static List<@Nullable Object> createRow(
      List<String> names, @Nullable Object... otherValues) {
    List<@Nullable Object> row = new ArrayList<>(names);
    Collections.addAll(row, otherValues);
    return row;
  }
}
