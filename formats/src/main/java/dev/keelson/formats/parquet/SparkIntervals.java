package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.formats.IntegerTypes;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * Spark stores an interval as a plain integer, and names its type only in its own copy of the
 * schema. Keelson stores the same integers, and lists their leaves in a property of the footer.
 */
final class SparkIntervals {
  private static final String SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";
  private static final String LEAVES_KEY = "keelson.interval-leaves";
  private static final Pattern INTERVAL_TYPE =
      Pattern.compile("interval (year|month|day|hour|minute|second).*");

  private SparkIntervals() {}

  /** Lists the indexes of the leaves of {@code columns} that are intervals in {@code metadata}. */
  static void recordLeaves(List<Field> columns, FileMetaData metadata) {
    List<DataType> types = flattenTypes(columns).toList();
    String indexes =
        IntStream.range(0, types.size())
            .filter(index -> IntegerTypes.isInterval(types.get(index)))
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    if (!indexes.isEmpty()) {
      metadata.addToKey_value_metadata(new KeyValue(LEAVES_KEY).setValue(indexes));
    }
  }

  private static Stream<DataType> flattenTypes(List<Field> fields) {
    return fields.stream()
        .map(Field::type)
        .flatMap(type -> type.fields().isEmpty() ? Stream.of(type) : flattenTypes(type.fields()));
  }

  /** Gives each such leaf below {@code root} the converted type INTERVAL. */
  static void annotateLeaves(FileMetaData metadata, SchemaNode root) {
    for (KeyValue entry :
        requireNonNullElse(metadata.getKey_value_metadata(), List.<KeyValue>of())) {
      String text = requireNonNullElse(entry.getValue(), "");
      // Another tool may keep the property although it changes the columns.
      if (LEAVES_KEY.equals(entry.getKey())
          && ParquetWriter.WRITER_NAME.equals(metadata.getCreated_by())) {
        List<String> indexes = Splitter.on(',').splitToList(text);
        List<SchemaNode> leaves = root.getLeaves();
        IntStream.range(0, leaves.size())
            .filter(index -> indexes.contains(Integer.toString(index)))
            .forEach(
                index -> leaves.get(index).element().setConverted_type(ConvertedType.INTERVAL));
      }
      if (SCHEMA_KEY.equals(entry.getKey()) && INTERVAL_TYPE.matcher(text).find()) {
        for (JsonNode field : parseFields(text)) {
          SchemaNode column = root.childrenByName().get(field.path("name").asText());
          if (column != null) {
            annotateColumn(column.getLeaves(), listLeafTypes(field.path("type")).toList());
          }
        }
      }
    }
  }

  /**
   * Another tool may have changed the file and kept this property, so an invalid one is ignored.
   */
  private static Iterable<JsonNode> parseFields(String text) {
    try {
      return new ObjectMapper().readTree(text).path("fields");
    } catch (JsonProcessingException e) {
      return List.of();
    }
  }

  private static void annotateColumn(List<SchemaNode> leaves, List<String> types) {
    for (int index = 0; leaves.size() == types.size() && index < types.size(); index++) {
      if (INTERVAL_TYPE.matcher(types.get(index)).matches()) {
        SchemaElement element = leaves.get(index).element();
        boolean hasMonths = types.get(index).contains("year") || types.get(index).contains("month");
        if (element.getType() == (hasMonths ? Type.INT32 : Type.INT64)) {
          element.setConverted_type(ConvertedType.INTERVAL);
        }
      }
    }
  }

  private static Stream<String> listLeafTypes(JsonNode type) {
    return switch (type.path("type").asText()) {
      case "struct" ->
          type.path("fields").valueStream().flatMap(field -> listLeafTypes(field.path("type")));
      case "array" -> listLeafTypes(type.path("elementType"));
      case "map" ->
          Stream.concat(listLeafTypes(type.path("keyType")), listLeafTypes(type.path("valueType")));
      default -> Stream.of(type.asText());
    };
  }
}
