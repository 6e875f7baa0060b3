package dev.keelson.connectors.delta.schema;

import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.connector.PartitionValue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Finds the partition values of TIMESTAMP_LTZ columns that lack a time zone. Such a value is in the
 * zone of its writer's session, which the log does not record.
 */
public final class ZonelessPartitionTimes {
  private static final Pattern ZONELESS_TIME = Pattern.compile("[-+]?[\\d-]+([ T][\\d:.]+)?");

  private final Set<String> columnNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, String> examplesByColumn = new TreeMap<>();

  public ZonelessPartitionTimes(List<Field> storedColumns, List<Field> scannedColumns) {
    storedColumns.stream()
        .filter(column -> column.type().kind() == TypeKind.TIMESTAMP_TZ)
        .map(Field::name)
        .filter(name -> scannedColumns.stream().map(Field::name).anyMatch(name::equalsIgnoreCase))
        .forEach(columnNames::add);
  }

  public boolean hasColumns() {
    return !columnNames.isEmpty();
  }

  public void addPartition(List<PartitionValue> values) {
    for (PartitionValue value : values) {
      if (columnNames.contains(value.getColumn())
          && ZONELESS_TIME.matcher(value.getText()).matches()) {
        examplesByColumn.putIfAbsent(value.getColumn(), value.getText());
      }
    }
  }

  public List<String> listWarnings(String tableUri) {
    return examplesByColumn.entrySet().stream()
        .map(
            example ->
                "Partition column %s of Delta table %s has values without a time zone, such as '%s', which are read as UTC. If their writer's session had another zone, convert the column in the query"
                    .formatted(example.getKey(), tableUri, example.getValue()))
        .toList();
  }
}
