package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordGroup;
import dev.keelson.formats.avro.SchemaCache;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.text.TextValues;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the rows out of JSON records. In this order, it removes the header of Confluent's JSON
 * Schema serializer, the envelope of Kafka Connect, and the fields of the format's row path. A
 * record is decided on by itself, so the rows do not depend on how the input is split.
 */
final class RowExtractor {
  private static final long SCHEMA_WORD = LittleEndian.getLong("\"schema\"".getBytes(UTF_8), 0);
  private static final long PAYLOAD_WORD = LittleEndian.getLong("\"payload".getBytes(UTF_8), 0);
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private final JsonFormat format;
  private final @Nullable ConnectEnvelope connectEnvelope;
  private final List<MemberLocator> pathLocators;

  /** Not null if the table declares the envelope's payload, which may be meant as a row's field. */
  private final @Nullable MemberLocator innerPayloadLocator;

  private final RecordGroup rows = new RecordGroup();
  private final ByteWriter rowText = new ByteWriter(0);
  private final int[] rowEnds = new int[RecordGroup.MAX_RECORD_COUNT];

  // The part of the current record that is left, in the record's array or in a rewritten copy. A
  // zero byte follows the value at some distance.
  private byte[] bytes = BufferPool.EMPTY_BUFFER;
  private int start;
  private int end;

  private boolean hasRemovedEnvelope;

  RowExtractor(JsonFormat format, List<Field> columns) {
    this.format = format;
    List<String> path = format.getRowPath();
    boolean declaresEnvelope =
        path.isEmpty()
            && ConnectEnvelope.FIELD_NAMES.stream()
                .anyMatch(format.getDeclaredColumns()::isDeclared);
    boolean isAmbiguous =
        declaresEnvelope && !columns.isEmpty() && format.getDeclaredColumns().hasAmbiguousPayload();
    connectEnvelope = declaresEnvelope && !isAmbiguous ? null : new ConnectEnvelope(path, columns);
    innerPayloadLocator = isAmbiguous ? createLocator(ConnectEnvelope.PAYLOAD) : null;
    pathLocators = path.stream().map(RowExtractor::createLocator).toList();
  }

  private static MemberLocator createLocator(String fieldName) {
    MemberLocator locator = new MemberLocator(List.of(fieldName));
    locator.allowNonFiniteNumbers();
    return locator;
  }

  /**
   * Returns a group with the row of each of the padded {@code records}, or {@code records} itself
   * if none has an envelope. A record without a row is malformed in the result.
   */
  RecordGroup extractRows(RecordGroup records) {
    int plainCount = 0;
    while (plainCount < records.getRecordCount() && isPlain(records, plainCount)) {
      plainCount++;
    }
    if (plainCount == records.getRecordCount()) {
      return records;
    }
    rowText.clearAndShrink();
    for (int index = 0; index < records.getRecordCount(); index++) {
      appendRow(records, index);
      rowEnds[index] = rowText.getSize();
      rowText.writeByte(0);
    }
    rows.resetRecords(rowText.reserve(BufferPool.PADDING_BYTES));
    for (int index = 0; index < records.getRecordCount(); index++) {
      rows.addRecord(index == 0 ? 0 : rowEnds[index - 1] + 1, rowEnds[index]);
    }
    rows.copyErrors(records);
    return rows;
  }

  boolean hasRemovedEnvelope() {
    return hasRemovedEnvelope;
  }

  private boolean isPlain(RecordGroup records, int index) {
    return pathLocators.isEmpty()
        && records.getBytes()[records.getStart(index)] != 0
        && (connectEnvelope == null
            || !startsWithConnectField(
                records.getBytes(), records.getStart(index), records.getEnd(index)));
  }

  private static boolean startsWithConnectField(byte[] text, int objectStart, int objectEnd) {
    int offset = objectStart;
    while (offset < objectEnd && text[offset] != '"') {
      offset++;
    }
    long word = LittleEndian.getLong(text, offset);
    return word == SCHEMA_WORD || word == PAYLOAD_WORD;
  }

  private void appendRow(RecordGroup records, int index) {
    byte[] recordBytes = records.getBytes();
    int recordEnd = records.getEnd(index);
    byte followingByte = recordBytes[recordEnd];
    recordBytes[recordEnd] = 0;
    bytes = recordBytes;
    start = records.getStart(index);
    end = recordEnd;
    try {
      removeEnvelopes(records.isTombstoneKey(index));
      rowText.writeBytes(bytes, start, end - start);
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
        throw e;
      }
      records.addError(index, 0, e.getMessage());
      rowText.writeBytes(EMPTY_OBJECT, 0, EMPTY_OBJECT.length);
    } finally {
      recordBytes[recordEnd] = followingByte;
      bytes = BufferPool.EMPTY_BUFFER;
    }
  }

  /** The row path describes the values of a topic, and so not the key of a tombstone. */
  private void removeEnvelopes(boolean isTombstoneKey) {
    if (format.getContainer() == JsonFormat.Container.TOPIC
        && SchemaCache.hasHeader(bytes, start, end)) {
      start += SchemaCache.HEADER_BYTES;
    }
    int pathIndex = 0;
    if (connectEnvelope != null
        && startsWithConnectField(bytes, start, end)
        && connectEnvelope.findPayload(bytes, start, end) instanceof ByteWriter payload) {
      if (innerPayloadLocator != null) {
        refuseInnerPayload(innerPayloadLocator, payload);
        return;
      }
      selectText(payload);
      selectObject(start, end, ConnectEnvelope.PAYLOAD);
      pathIndex = ConnectEnvelope.countEnvelopeFields(format.getRowPath());
    }
    for (; pathIndex < pathLocators.size() && !isTombstoneKey; pathIndex++) {
      selectField(pathLocators.get(pathIndex), format.getRowPath().get(pathIndex));
    }
  }

  private void refuseInnerPayload(MemberLocator locator, ByteWriter payload) {
    byte[] text = payload.reserve(BufferPool.PADDING_BYTES);
    text[payload.getSize()] = 0;
    if (text[0] == '{') {
      var _ = locator.scanObject(text, 0);
      if (locator.getEnd(0) != 0) {
        throw TextValues.createRecordError(
            DeclaredFields.describeAmbiguousPayload(format.getRowPathKey()));
      }
    }
  }

  private void selectField(MemberLocator locator, String name) {
    int offset = JsonScanner.skipWhitespace(bytes, locator.scanObject(bytes, start));
    if (offset < end) {
      throw JsonScanner.createSyntaxError(bytes, offset, "nothing after the object");
    }
    if (!locator.hasValue(bytes, 0)) {
      throw TextValues.createRecordError(
          "the field '%s' of '%s' is null or missing".formatted(name, format.getRowPathKey()));
    }
    selectObject(locator.getStart(0), locator.getEnd(0), name);
  }

  /** Message queues store an object as a string with its JSON. */
  private void selectObject(int valueStart, int valueEnd, String fieldName) {
    hasRemovedEnvelope = true;
    start = valueStart;
    end = valueEnd;
    if (bytes[start] == '"') {
      ByteWriter text = new ByteWriter(end - start + BufferPool.PADDING_BYTES);
      JsonScanner.unescapeString(bytes, start, end, text);
      selectText(text);
    }
    if (bytes[JsonScanner.skipWhitespace(bytes, start)] != '{') {
      throw TextValues.createRecordError(
          "the field '%s' is '%s'; expected an object with the row. For other values, declare the field as a column, and use UNNEST for an ARRAY"
              .formatted(
                  fieldName, Excerpts.getExcerpt(new String(bytes, start, end - start, UTF_8))));
    }
  }

  private void selectText(ByteWriter text) {
    start = 0;
    end = text.getSize();
    bytes = text.reserve(BufferPool.PADDING_BYTES);
    bytes[end] = 0;
  }
}
