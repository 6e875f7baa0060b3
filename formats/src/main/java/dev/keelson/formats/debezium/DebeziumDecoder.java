package dev.keelson.formats.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.json.FieldEncoding;
import dev.keelson.formats.json.MemberLocator;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.value.SequentialDecoder;
import dev.keelson.formats.value.ValueSink;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ChangePosition;
import dev.keelson.spi.Changelog;
import dev.keelson.spi.TableColumns;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Decodes each change event, with or without a schema, as one row of a {@link Changelog}. */
final class DebeziumDecoder extends SequentialDecoder {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The members of a record. With a schema, the first five are inside the payload. */
  private static final List<String> ENVELOPE_FIELDS =
      List.of("before", "after", "source", "op", "ts_ms", "schema", "payload");

  private static final int BEFORE = 0;
  private static final int AFTER = 1;
  private static final int SOURCE = 2;
  private static final int OPERATION = 3;
  private static final int INGESTION_TIME = 4;
  private static final int SCHEMA = 5;
  private static final int PAYLOAD = 6;

  // The indexes in `sourceFields`.
  private static final int SEQUENCE = 1;
  private static final int TRANSACTION_ID = 2;

  /** Writes one column of the record that has been scanned. */
  private interface ColumnWriter {
    void writeValue(byte[] bytes);
  }

  private final DebeziumFormat format;
  private final MemberLocator record = new MemberLocator(ENVELOPE_FIELDS);
  private final MemberLocator payload = new MemberLocator(ENVELOPE_FIELDS.subList(0, SCHEMA));
  private final MemberLocator keyEnvelope = new MemberLocator(ENVELOPE_FIELDS);
  private final List<String> columnNames;
  private final MemberLocator before;
  private final MemberLocator after;
  private final List<String> sourceFields;
  private final MemberLocator source;
  private final int[] positionIndexes;
  private final int[] keyIndexes;
  private final Map<Field, FieldConverter> convertersByColumn = new HashMap<>();
  private final ColumnWriter[] writers;
  private final ByteWriter position = new ByteWriter(0);
  private final boolean ordersByLsn;
  private final MemberDigestWriter digests;

  /** The text of the schema that describes {@code eventEncodings}; empty for none. */
  private byte[] schemaText = {};

  private Map<Field, FieldEncoding> eventEncodings;

  /** The text of the last schema in a tombstone's key, which describes {@code keyEncodings}. */
  private byte[] keySchemaText = {};

  private Map<Field, FieldEncoding> keyEncodings = Map.of();

  // Of the current record.
  private boolean hasKnownSchema;
  private MemberLocator envelope = record;
  private int kind;
  private boolean isTombstone;

  DebeziumDecoder(DebeziumFormat format, TableDefinition table, List<Field> columns) {
    super(columns);
    this.format = format;
    columnNames = columns.stream().map(Field::name).toList();
    before = new MemberLocator(columnNames);
    after = new MemberLocator(columnNames);
    after.setDeclaredFields(format.getDeclaredColumns());
    sourceFields =
        Stream.concat(
                Stream.of("ts_ms", "sequence", "txId", "db", "schema", "table"),
                format.getPositionFields().stream())
            .distinct()
            .toList();
    source = new MemberLocator(sourceFields);
    positionIndexes = format.getPositionFields().stream().mapToInt(sourceFields::indexOf).toArray();
    keyIndexes =
        table.getPrimaryKeyList().stream()
            .mapToInt(columnNames::indexOf)
            .filter(index -> index >= 0)
            .toArray();
    for (MemberLocator locator : List.of(record, payload)) {
      locator.setSkipper(BEFORE, before::scanObject);
      locator.setSkipper(AFTER, after::scanObject);
      locator.setSkipper(SOURCE, source::scanObject);
    }
    record.setSkipper(SCHEMA, this::skipSchema);
    record.setSkipper(PAYLOAD, payload::scanObject);
    ordersByLsn = format.getPositionFields().equals(List.of("lsn"));
    digests = new MemberDigestWriter(keyIndexes, position);
    writers = new ColumnWriter[columns.size()];
    Arrays.setAll(writers, index -> createWriter(table, columns.get(index), index));
    eventEncodings = parseEncodings(List.of());
  }

  private ColumnWriter createWriter(TableDefinition table, Field column, int columnIndex) {
    ValueSink sink = getSinks().get(columnIndex);
    FieldConverter converter = new FieldConverter(column, sink, format);
    int changeColumn = Changelog.COLUMNS.indexOf(column);
    if (changeColumn == Changelog.KIND) {
      return _ -> sink.writeStoredValue(kind);
    }
    if (changeColumn == Changelog.POSITION) {
      return bytes -> writePosition(bytes, sink);
    }
    return switch (changeColumn == Changelog.TIME
        ? "value.source.timestamp"
        : table.getMetadataKeysOrDefault(column.name(), "")) {
      case "value.source.timestamp" -> bytes -> writeMillis(source.parseInteger(bytes, 0), sink);
      case "value.ingestion-timestamp" ->
          bytes -> writeMillis(envelope.parseInteger(bytes, INGESTION_TIME), sink);
      case "value.source.database" -> createSourceWriter("db", converter);
      case "value.source.schema" -> createSourceWriter("schema", converter);
      case "value.source.table" -> createSourceWriter("table", converter);
      default -> {
        convertersByColumn.put(column, converter);
        digests.addColumn(column.name(), columnIndex, converter);
        // A deletion's other fields may be placeholders.
        boolean isKey = Ints.contains(keyIndexes, columnIndex);
        yield bytes -> {
          if (kind != Changelog.DELETION || isKey) {
            converter.convertField(bytes, kind == Changelog.DELETION ? before : after, columnIndex);
          } else {
            sink.writeNull();
          }
        };
      }
    };
  }

  private ColumnWriter createSourceWriter(String fieldName, FieldConverter converter) {
    int fieldIndex = sourceFields.indexOf(fieldName);
    return bytes -> converter.convertField(bytes, source, fieldIndex);
  }

  private static void writeMillis(long millis, ValueSink sink) {
    if (millis == FastValueParser.FAILED) {
      sink.writeNull();
    } else {
      sink.writeTime(millis, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  protected void decodeRecord(byte[] bytes, int start, int end) {
    isTombstone = false;
    decodeChange(bytes, start, end);
  }

  @Override
  protected void decodeTombstoneKey(byte[] bytes, int start, int end) {
    isTombstone = true;
    try {
      decodeChange(bytes, start, end);
    } finally {
      setEncodings(eventEncodings);
    }
  }

  private void scanEvent(byte[] bytes, int start, int end) {
    hasKnownSchema = false;
    int offset = JsonScanner.skipWhitespace(bytes, record.scanObject(bytes, start));
    if (offset != end) {
      throw JsonScanner.createSyntaxError(bytes, offset, "nothing after the object");
    }

    updateEncodings(bytes);
    envelope = record.hasObject(bytes, PAYLOAD) ? payload : record;
    kind = parseKind(bytes);
    checkEnvelope(bytes);
  }

  /** The fields of a key without a schema have the encodings of the last event. */
  private void scanKey(byte[] bytes, int start) {
    envelope.clearFields();
    source.clearFields();
    kind = Changelog.DELETION;
    if (keyIndexes.length == 0) {
      // The decoder of 'key.format' reads the primary key.
      return;
    }
    keyEnvelope.scanObject(bytes, start);
    boolean hasPayload = keyEnvelope.hasObject(bytes, PAYLOAD);
    before.scanObject(bytes, hasPayload ? keyEnvelope.getStart(PAYLOAD) : start);
    for (int index : keyIndexes) {
      if (!before.hasValue(bytes, index)) {
        throw TextValues.createRecordError("the key lacks a column of the PRIMARY KEY");
      }
    }
    if (hasPayload && keyEnvelope.hasObject(bytes, SCHEMA)) {
      byte[] text =
          Arrays.copyOfRange(bytes, keyEnvelope.getStart(SCHEMA), keyEnvelope.getEnd(SCHEMA));
      if (!Arrays.equals(text, keySchemaText)) {
        keyEncodings = parseEncodings(listFields(text));
        keySchemaText = text;
      }
      setEncodings(keyEncodings);
    }
  }

  private void decodeChange(byte[] bytes, int start, int end) {
    byte followingByte = bytes[end];
    // No token contains a zero byte, so every scan stops there.
    bytes[end] = 0;
    try {
      if (isTombstone) {
        scanKey(bytes, start);
      } else {
        scanEvent(bytes, start, end);
      }
      for (ColumnWriter writer : writers) {
        writer.writeValue(bytes);
      }
    } finally {
      bytes[end] = followingByte;
    }
  }

  /** A schema is most of its record, and rarely changes. */
  private int skipSchema(byte[] bytes, int start) {
    hasKnownSchema = schemaText.length > 0 && MemberLocator.startsWith(bytes, start, schemaText);
    return hasKnownSchema ? start + schemaText.length : JsonScanner.skipValue(bytes, start, 0);
  }

  private void updateEncodings(byte[] bytes) {
    boolean hasSchema = record.hasObject(bytes, SCHEMA);
    format.checkSchemaPresence(hasSchema);
    if (hasSchema ? hasKnownSchema : schemaText.length == 0) {
      return;
    }
    byte[] text =
        hasSchema
            ? Arrays.copyOfRange(bytes, record.getStart(SCHEMA), record.getEnd(SCHEMA))
            : new byte[0];
    List<JsonNode> fields = hasSchema ? listRowFields(text) : List.of();
    eventEncodings = parseEncodings(fields);
    digests.setSchema(fields);
    setEncodings(eventEncodings);
    schemaText = text;
  }

  private Map<Field, FieldEncoding> parseEncodings(List<JsonNode> fields) {
    List<String> names = Lists.transform(fields, field -> field.path("field").asText());
    return Maps.toMap(
        convertersByColumn.keySet(),
        column -> {
          OptionalInt index = TableColumns.findName(names, column.name());
          if (index.isEmpty()) {
            return format.getDeclaredEncoding(column);
          }
          format.checkDefault(column, fields.get(index.getAsInt()));
          return FieldEncoding.parseSchema(fields.get(index.getAsInt()));
        });
  }

  private void setEncodings(Map<Field, FieldEncoding> encodings) {
    convertersByColumn.forEach(
        (column, converter) -> converter.setEncoding(requireNonNull(encodings.get(column))));
  }

  private static List<JsonNode> listRowFields(byte[] schema) {
    return listFields(schema).stream()
        .filter(member -> member.path("field").asText().equals("after"))
        .flatMap(member -> Streams.stream(member.path("fields")))
        .toList();
  }

  private static List<JsonNode> listFields(byte[] schema) {
    try {
      return Streams.stream(JSON.readTree(schema).path("fields")).toList();
    } catch (IOException e) {
      throw TextValues.createRecordError("the schema is invalid: " + e.getMessage());
    }
  }

  private int parseKind(byte[] bytes) {
    if (!envelope.hasValue(bytes, OPERATION)) {
      throw TextValues.createRecordError(
          "the record has no member 'op'; expected a change event of Debezium");
    }
    int start = envelope.getStart(OPERATION);
    int length = envelope.getEnd(OPERATION) - start;
    return switch (length == 3 ? bytes[start + 1] : 0) {
      case 'c', 'u' -> Changelog.UPSERT;
      case 'd' -> Changelog.DELETION;
      case 'r' -> Changelog.SNAPSHOT_ROW;
      default ->
          throw TextValues.createRecordError(
              "the operation is %s; expected c, r, u or d, because a TRUNCATE or a message cannot be applied"
                  .formatted(Excerpts.getExcerpt(new String(bytes, start, length, UTF_8))));
    };
  }

  private void checkEnvelope(byte[] bytes) {
    int rowField = kind == Changelog.DELETION ? BEFORE : AFTER;
    if (!envelope.hasObject(bytes, rowField)) {
      throw TextValues.createRecordError(
          "the member '%s' is no object".formatted(ENVELOPE_FIELDS.get(rowField)));
    }
    if (kind != Changelog.DELETION) {
      after.checkSimilarNames();
    }
    for (int index : keyIndexes) {
      if (!(kind == Changelog.DELETION ? before : after).hasValue(bytes, index)) {
        throw TextValues.createRecordError(
            "the PRIMARY KEY column %s is NULL or missing".formatted(columnNames.get(index)));
      }
    }
    if (!envelope.hasObject(bytes, SOURCE)) {
      source.clearFields();
    }
    if (kind != Changelog.UPSERT || !envelope.hasObject(bytes, BEFORE)) {
      return;
    }
    // Debezium writes a change of the database's primary key as a deletion and an insertion.
    for (int index : keyIndexes) {
      if (before.hasValue(bytes, index)
          && after.hasValue(bytes, index)
          && !Arrays.equals(
              bytes,
              before.getStart(index),
              before.getEnd(index),
              bytes,
              after.getStart(index),
              after.getEnd(index))) {
        throw TextValues.createRecordError(
            "the update changes the declared PRIMARY KEY; expected the key of the database's table");
      }
    }
  }

  private void writePosition(byte[] bytes, ValueSink sink) {
    if (isTombstone) {
      sink.writeStoredBytes(bytes, 0, 0);
      return;
    }

    position.setSize(0);
    for (int index : positionIndexes) {
      if (source.hasValue(bytes, index)) {
        appendPositionField(bytes, index);
      } else if (kind == Changelog.SNAPSHOT_ROW) {
        // The rows of an incremental snapshot have no position, and are never outdated.
        position.setSize(0);
        break;
      } else {
        throw TextValues.createRecordError(
            "the record has no source.%s. Set '%s%s' to the members of source that order its changes, or to '' if the offsets do"
                .formatted(
                    sourceFields.get(index),
                    format.getOptionPrefix(),
                    DebeziumFormat.POSITION_FIELDS));
      }
    }
    if (position.getSize() == 0) {
      sink.writeNull();
      return;
    }
    // One update of PostgreSQL can be a deletion and an insertion with the same LSN.
    position.writeByte(
        !ordersByLsn ? ChangePosition.SHARED_POSITION : kind == Changelog.DELETION ? 0 : 1);
    if (ordersByLsn && source.hasValue(bytes, SEQUENCE) && source.hasValue(bytes, TRANSACTION_ID)) {
      appendTransaction(bytes);
    }
    sink.writeStoredBytes(position.getArray(), 0, position.getSize());
  }

  /** Appends the suffix of a {@link ChangePosition}. */
  private void appendTransaction(byte[] bytes) {
    int keyLength = position.getSize();
    byte operation = bytes[envelope.getStart(OPERATION) + 1];
    if (kind == Changelog.DELETION) {
      digests.writeDeletionDigests(
          bytes, before, envelope.getStart(BEFORE), envelope.getEnd(BEFORE));
    } else {
      digests.writeRowDigests(bytes, after, envelope.getStart(AFTER), envelope.getEnd(AFTER));
      digests.writeMissingDigests(
          bytes,
          after,
          kind == Changelog.UPSERT,
          operation == 'u' && !envelope.hasObject(bytes, BEFORE));
    }
    long commitLsn = parseCommitLsn(bytes);
    ChangePosition.writeSuffix(
        keyLength,
        Math.max(commitLsn, source.parseInteger(bytes, positionIndexes[0])),
        (int) source.parseInteger(bytes, TRANSACTION_ID),
        (commitLsn > 0 ? ChangePosition.FOLLOWS_COMMIT : 0)
            | (operation == 'c' ? ChangePosition.IS_INSERTION : 0)
            | (kind == Changelog.UPSERT && digests.omitsValue(bytes, after)
                ? ChangePosition.OMITS_VALUE
                : 0)
            | (format.appliesAmbiguousChanges() ? ChangePosition.IS_UNCHECKED : 0),
        position);
  }

  /**
   * Returns the LSN of the last commit that the connector had streamed, or 0. {@code
   * source.sequence} is the text of a JSON array with that LSN, or null, and the change's own.
   */
  private long parseCommitLsn(byte[] bytes) {
    long lsn = 0;
    for (int index = source.getStart(SEQUENCE);
        index < source.getEnd(SEQUENCE) && bytes[index] != ',';
        index++) {
      if (bytes[index] >= '0' && bytes[index] <= '9') {
        lsn = 10 * lsn + bytes[index] - '0';
      }
    }
    return lsn;
  }

  /** A shorter number or string is the earlier one, as with the numbered files of a log. */
  private void appendPositionField(byte[] bytes, int fieldIndex) {
    int start = source.getStart(fieldIndex);
    int length = source.getEnd(fieldIndex) - start;
    if (length > Byte.MAX_VALUE
        || (bytes[start] != '"' && source.parseInteger(bytes, fieldIndex) < 0)) {
      throw TextValues.createRecordError(
          "source.%s is neither an integer of at least 0 nor a short string"
              .formatted(sourceFields.get(fieldIndex)));
    }
    position.writeByte(length);
    position.writeBytes(bytes, start, length);
  }
}
