package dev.keelson.connectors.kafka.publish;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.read.RawRecord;
import dev.keelson.connectors.kafka.read.RecordConsumer;
import dev.keelson.spi.publish.SinkCommit;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Refuses a primary key whose record keys would differ from those that the topic has for the same
 * rows. Kafka compares and hashes the bytes of a key, which include its field names, their order
 * and the text of their values.
 */
record KeyFieldCheck(KafkaTable table, TopicFiles files, List<Field> keyFields) {
  private static final String NUMBER_PREFIX = "a number with the scale ";
  private static final String FLOATING_POINT = "a floating-point number";
  private static final String BOOLEAN = "a boolean";
  private static final String TEXT = "a string";

  /** The JSON strings that this sink writes for each type of time. */
  private static final ImmutableMap<TypeKind, Pattern> PATTERNS_BY_TIME_TYPE =
      ImmutableMap.of(
          TypeKind.DATE, Pattern.compile("[-+]?\\d+-\\d\\d-\\d\\d"),
          TypeKind.TIME, Pattern.compile("\\d\\d:\\d\\d:[\\d.]+"),
          TypeKind.TIMESTAMP, Pattern.compile("[-+\\d]+ \\d\\d:\\d\\d:[\\d.]+"),
          TypeKind.TIMESTAMP_TZ, Pattern.compile("[-+\\d]+ \\d\\d:\\d\\d:[\\d.]+Z"));

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /**
   * @param isResumed whether the stream job of {@code commit} has a commit in the topic
   * @param recordScanner emits recent records of the topic, which stand in for the stored fields if
   *     another cluster, an earlier release or another program has written it
   */
  void checkFields(SinkCommit commit, boolean isResumed, Consumer<RecordConsumer> recordScanner) {
    Optional<List<String>> ownerNames =
        commit.isStream() ? files.findKeyNames(getOwnerScope(commit)) : Optional.empty();
    Optional<List<String>> topicNames = files.findKeyNames(normalizeNames(listNames()));
    ownerNames.ifPresent(this::compareNames);
    topicNames.ifPresent(this::compareNames);
    files.findKeyNames(getFormScope()).ifPresent(this::compareForms);
    for (Field field : listTimeFields()) {
      files
          .findKeyNames(getTimeScope(field))
          .ifPresent(names -> compareTimeType(field, TypeKind.valueOf(names.getFirst())));
    }
    boolean lacksOwnerNames = isResumed && ownerNames.isEmpty();
    if (topicNames.isPresent() && !lacksOwnerNames) {
      return;
    }
    SequencedSet<List<String>> recentNames = new LinkedHashSet<>();
    recordScanner.accept(record -> checkRecord(record).ifPresent(recentNames::add));
    if (lacksOwnerNames && !recentNames.isEmpty() && !recentNames.contains(listNames())) {
      compareNames(recentNames.getLast());
    }
  }

  /** Stores the fields, unless the topic or the stream job has some already. */
  void storeFields(SinkCommit commit) {
    files.pinKeyNames(getFormScope(), listForms());
    for (Field field : listTimeFields()) {
      files.pinKeyNames(getTimeScope(field), List.of(field.type().kind().name()));
    }
    files.pinKeyNames(normalizeNames(listNames()), listNames());
    if (commit.isStream()) {
      files.pinKeyNames(getOwnerScope(commit), listNames());
    }
  }

  private List<String> listNames() {
    return keyFields.stream().map(Field::name).toList();
  }

  private List<String> listForms() {
    return keyFields.stream().map(field -> describeType(field.type())).toList();
  }

  /** Two types of one form give equal values the same JSON, unless they are two types of time. */
  private static String describeType(DataType type) {
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT -> describeNumber(0);
      case DECIMAL -> describeNumber(type.scale());
      case REAL, DOUBLE -> FLOATING_POINT;
      case BOOLEAN -> BOOLEAN;
      case VARBINARY -> "a Base64 string";
      case ARRAY, MAP, ROW ->
          "%s of %s"
              .formatted(
                  type.kind(),
                  type.fields().stream().map(field -> describeMember(type, field)).toList());
      default -> TEXT;
    };
  }

  private static String describeMember(DataType parent, Field field) {
    return (parent.kind() == TypeKind.ROW ? field.name() + ": " : "")
        + (isTime(field) ? field.type().kind().name() : describeType(field.type()));
  }

  /** A VARCHAR can have the text of any type of time, so that type is not a part of the form. */
  private List<Field> listTimeFields() {
    return keyFields.stream().filter(KeyFieldCheck::isTime).toList();
  }

  private static boolean isTime(Field field) {
    return PATTERNS_BY_TIME_TYPE.containsKey(field.type().kind());
  }

  private String getTimeScope(Field field) {
    return "time type of %s in %s".formatted(field.name(), listNames());
  }

  private static String describeNumber(int scale) {
    return NUMBER_PREFIX + scale;
  }

  private String getFormScope() {
    return "forms " + listNames();
  }

  /** Other jobs may write other keys, but a stream job must go on updating its own rows. */
  private static String getOwnerScope(SinkCommit commit) {
    return "owner " + commit.ownerId();
  }

  private static String normalizeNames(List<String> names) {
    return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).sorted().toList().toString();
  }

  /** Returns the field names of a key that is a JSON object, as those of this sink are. */
  private Optional<List<String>> checkRecord(RawRecord record) {
    JsonNode key;
    try {
      key = JSON.readTree(record.copyKey().toByteArray());
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
    List<String> names = ImmutableList.copyOf(key.fieldNames());
    if (normalizeNames(names).equals(normalizeNames(listNames()))) {
      compareNames(names);
      compareForms(
          Streams.zip(Streams.stream(key), listForms().stream(), KeyFieldCheck::describeValue)
              .toList());
      for (Field field : listTimeFields()) {
        PATTERNS_BY_TIME_TYPE.forEach(
            (type, pattern) -> {
              if (pattern.matcher(key.path(field.name()).asText()).matches()) {
                compareTimeType(field, type);
              }
            });
      }
    }
    return Optional.of(names).filter(_ -> key.isObject());
  }

  /** Returns {@code expectedForm} for a value that does not contradict it. */
  private static String describeValue(JsonNode value, String expectedForm) {
    if (value.isNull() || expectedForm.equals(FLOATING_POINT)) {
      return expectedForm;
    }
    if (value.isNumber()) {
      return describeNumber(value.decimalValue().scale());
    }
    if (value.isBoolean()) {
      return BOOLEAN;
    }
    return expectedForm.startsWith(NUMBER_PREFIX) || expectedForm.equals(BOOLEAN)
        ? "a string or a nested value"
        : expectedForm;
  }

  private void compareTimeType(Field field, TypeKind writtenType) {
    if (writtenType != field.type().kind()) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s has record keys whose field %s is a %s, but the PRIMARY KEY declares it as %s, so an update or a deletion would miss its row. Declare the key with its former types, or write a new topic"
              .formatted(table, field.name(), writtenType, field.type().kind()));
    }
  }

  private void compareForms(List<String> writtenForms) {
    if (!writtenForms.equals(listForms())) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s has record keys whose fields %s are %s, but the types of the PRIMARY KEY give %s, so an update or a deletion would miss its row. Declare the key with its former types, or write a new topic"
              .formatted(table, listNames(), writtenForms, listForms()));
    }
  }

  private void compareNames(List<String> writtenNames) {
    if (!writtenNames.equals(listNames())) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%s has record keys with the fields %s, but the PRIMARY KEY gives %s, so an update or a deletion would miss its row. Declare the key with those names, in that order and letter case, or write a new topic"
              .formatted(table, writtenNames, listNames()));
    }
  }
}
