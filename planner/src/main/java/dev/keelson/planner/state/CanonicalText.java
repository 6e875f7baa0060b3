package dev.keelson.planner.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.keelson.protocol.plan.PlanNode;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Formats the parts of a plan that identify state. Only the fields that are listed here count, by
 * name, so neither a hint for the planner nor the wire format of a plan affects a resume.
 */
final class CanonicalText {
  private static final int DIGEST_LENGTH = 16;

  /**
   * By message name, the fields that decide which rows an operator stores or emits. A field is
   * omitted while it has its default value, so adding one keeps the text of the earlier plans.
   */
  private static final Map<String, List<String>> FIELD_NAMES =
      Map.ofEntries(
          declareFields("TypeDescriptor", "kind", "precision", "scale", "fields"),
          declareFields("FieldDescriptor", "name", "type"),
          declareFields("Expression", "type", "column_index", "literal", "call"),
          declareFields("Literal", "long_value", "bytes_value"),
          declareFields("Call", "function_name", "arguments", "class_name"),
          declareFields("SortKey", "column_index", "is_descending", "nulls_first"),
          declareFields(
              "AggregateCall",
              "function_name",
              "argument_columns",
              "argument_types",
              "result_type",
              "is_distinct",
              "filter_column",
              "order",
              "class_name"),
          declareFields("AggregateNode", "step", "key_columns", "calls"),
          declareFields("SortNode", "keys", "offset", "limit"),
          declareFields("FrameBound", "kind", "offset"),
          declareFields(
              "WindowCall",
              "function",
              "frame_unit",
              "frame_start",
              "frame_end",
              "ignores_nulls",
              "exclusion"),
          declareFields("WindowNode", "partition_columns", "order", "tie_breakers", "calls"),
          declareFields(
              "TopRankNode", "partition_columns", "order", "tie_breakers", "function", "limit"));

  private CanonicalText() {}

  private static Map.Entry<String, List<String>> declareFields(
      String messageName, String... fieldNames) {
    return Map.entry(messageName, List.of(fieldNames));
  }

  static List<String> listFieldNames(Descriptor type) {
    return Objects.requireNonNull(
        FIELD_NAMES.get(type.getName()),
        () -> "CanonicalText lists no fields of message " + type.getName());
  }

  static String formatMessage(Message message) {
    StringBuilder text = new StringBuilder();
    appendValue(message, text);
    return text.toString();
  }

  /** Formats the operator and the output types of {@code node}, without its position. */
  static String formatOperator(PlanNode node) {
    StringBuilder text = new StringBuilder(node.getKindCase().name());
    appendValue(
        node.getField(PlanNode.getDescriptor().findFieldByNumber(node.getKindCase().getNumber())),
        text);
    appendValue(node.getOutputTypesList(), text);
    return text.toString();
  }

  static String computeDigest(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, DIGEST_LENGTH);
  }

  private static void appendValue(Object value, StringBuilder text) {
    text.append('(');
    switch (value) {
      case Message message -> {
        for (String name : listFieldNames(message.getDescriptorForType())) {
          FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
          if (field.isRepeated()
              ? message.getRepeatedFieldCount(field) > 0
              : message.hasField(field)) {
            appendValue(message.getField(field), text.append(name));
          }
        }
      }
      case List<?> elements -> elements.forEach(element -> appendValue(element, text));
      case ByteString bytes -> text.append(HexFormat.of().formatHex(bytes.toByteArray()));
      case String string -> text.append(string.length()).append(':').append(string);
      case EnumValueDescriptor constant -> text.append(constant.getName());
      default -> text.append(value);
    }
    text.append(')');
  }
}
