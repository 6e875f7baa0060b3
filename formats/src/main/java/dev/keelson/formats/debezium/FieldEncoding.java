package dev.keelson.formats.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the JSON of a field leaves open.
 *
 * @param timeUnit the unit of an integer that is a time or a timestamp, if it is known
 * @param decimalScale the scale of a number that is a string in Base64
 */
record FieldEncoding(@Nullable TimeUnit timeUnit, DecimalForm decimalForm, int decimalScale) {
  /** What a string in a numeric column is. */
  enum DecimalForm {
    UNKNOWN,
    DIGITS,
    BASE64
  }

  /**
   * Parses the description of one field in the schema that Kafka Connect writes beside a record.
   */
  static FieldEncoding parseSchema(JsonNode field) {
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
        field.path("parameters").path("scale").asInt());
  }
}
