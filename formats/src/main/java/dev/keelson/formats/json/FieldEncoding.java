package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ValueText;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.formats.RoundingWarnings;
import dev.keelson.formats.text.TextValues;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the JSON of a field leaves open.
 *
 * @param timeUnit the unit of an integer that is a time or a timestamp, if it is known
 * @param decimalScale the scale of a number that is a string in Base64
 * @param schemaType the type in the record's schema, such as {@code int32}; empty without a schema
 * @param schemaName the logical type in that schema, without its package; empty for none
 * @param element the encoding of an array's elements
 */
public record FieldEncoding(
    @Nullable TimeUnit timeUnit,
    DecimalForm decimalForm,
    int decimalScale,
    String schemaType,
    String schemaName,
    @Nullable FieldEncoding element) {
  /** What a string in a numeric column is. */
  public enum DecimalForm {
    UNKNOWN,
    DIGITS,
    BASE64
  }

  /**
   * Parses the description of one field in the schema that Kafka Connect writes beside a record.
   */
  public static FieldEncoding parseSchema(JsonNode field) {
    String name = field.path("name").asText();
    TimeUnit unit =
        switch (name.replaceFirst(
            "^(io\\.debezium\\.time|org\\.apache\\.kafka\\.connect\\.data)\\.", "")) {
          case "Time", "Timestamp" -> TimeUnit.MILLISECONDS;
          case "MicroTime", "MicroTimestamp" -> TimeUnit.MICROSECONDS;
          case "NanoTime", "NanoTimestamp" -> TimeUnit.NANOSECONDS;
          case "Date" -> TimeUnit.DAYS;
          default -> null;
        };
    return new FieldEncoding(
        unit,
        name.equals("org.apache.kafka.connect.data.Decimal")
            ? DecimalForm.BASE64
            : DecimalForm.DIGITS,
        field.path("parameters").path("scale").asInt(),
        field.path("type").asText(),
        name.substring(name.lastIndexOf('.') + 1),
        field.has("items") ? parseSchema(field.get("items")) : null);
  }

  /** Returns whether the schema states that the JSON is a count or Base64, not the value's text. */
  public boolean hasEncodedValue() {
    return !schemaType.isEmpty()
        && (timeUnit != null
            || decimalForm == DecimalForm.BASE64
            || schemaName.equals("VariableScaleDecimal"));
  }

  /**
   * Returns whether the field is an array for which Debezium writes null, instead of a placeholder,
   * if PostgreSQL has not logged its unchanged value.
   */
  public boolean lacksPlaceholder(DataType declaredType) {
    if (element == null) {
      return false;
    }
    if (schemaType.isEmpty()) {
      DataType elementType = declaredType.fields().getFirst().type();
      return switch (elementType.kind()) {
        case INTEGER, BIGINT, DATE -> false;
        default -> elementType.getLayout() != ColumnLayout.BYTES;
      };
    }
    return switch (element.schemaType + " " + element.schemaName) {
      case "int32 ", "int32 Date", "int64 ", "string ", "string Json", "string Uuid", "bytes " ->
          false;
      default -> true;
    };
  }

  /** Returns the text of the time whose count of {@code timeUnit} is {@code bytes[start..end)}. */
  public String formatTime(String columnName, byte[] bytes, int start, int end) {
    long count = MemberLocator.parseInteger(bytes, start, end);
    if (count == FastValueParser.FAILED) {
      throw TextValues.createColumnError(
          columnName,
          "the value is %s; expected an integer, because its schema is %s"
              .formatted(
                  Excerpts.getExcerpt(new String(bytes, start, end - start, UTF_8)), schemaName));
    }
    TimeUnit unit = Objects.requireNonNull(timeUnit);
    try {
      LocalDateTime time = LocalDate.EPOCH.atStartOfDay().plus(count, unit.toChronoUnit());
      RoundingWarnings.reportIfSubMicrosecond(columnName, time.getNano());
      boolean isTimeOfDay = schemaName.endsWith("Time");
      if (!isTimeOfDay || time.toLocalDate().equals(LocalDate.EPOCH)) {
        return ValueText.formatValue(
            unit == TimeUnit.DAYS ? time.toLocalDate() : isTimeOfDay ? time.toLocalTime() : time);
      }
    } catch (DateTimeException | ArithmeticException _) {
      // The count is reported below.
    }
    throw TextValues.createColumnError(
        columnName,
        "%d is outside the range of %s; declare the column as BIGINT".formatted(count, schemaName));
  }
}
