package dev.keelson.formats.avro;

import dev.keelson.columnar.Field;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.value.BinaryInput;
import dev.keelson.formats.value.SequentialDecoder;
import java.util.List;
import java.util.Optional;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Decodes records that are the byte 0, a big-endian schema id and an Avro value. */
final class ConfluentDecoder extends SequentialDecoder {
  private final @Nullable Schema readerSchema;
  private final AvroReaders resolver;
  private final List<Field> columns;
  private final BinaryInput input = new BinaryInput();
  private final SchemaCache<AvroReader> readers;

  ConfluentDecoder(
      SchemaRegistry registry,
      @Nullable Schema readerSchema,
      AvroReaders resolver,
      List<Field> columns) {
    super(columns);
    this.readerSchema = readerSchema;
    this.resolver = resolver;
    this.columns = columns;
    readers = new SchemaCache<>(registry, this::parseSchema, ConfluentDecoder::createFailingReader);
  }

  @Override
  public Optional<String> findWaitCause(byte[] bytes, int start, int end) {
    return readers.findWaitCause(bytes, start, end);
  }

  private AvroReader parseSchema(int schemaId, List<String> texts) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    Schema schema;
    try {
      schema = texts.stream().map(parser::parse).toList().getLast();
    } catch (RuntimeException e) {
      return createFailingReader(
          "schema %d is no valid Avro schema: %s".formatted(schemaId, e.getMessage()));
    }
    return createReader(schema);
  }

  /** A topic with several types of events has a union of records. */
  private AvroReader createReader(Schema schema) {
    if (schema.isUnion()) {
      AvroReader[] branches =
          schema.getTypes().stream().map(this::createReader).toArray(AvroReader[]::new);
      return record ->
          branches[AvroSkipper.checkIndex(record.readZigzag(), branches.length)].readValue(record);
    }
    return schema.getType() == Schema.Type.RECORD
        ? resolver
            .findEnvelopeError(schema, readerSchema, columns)
            .map(ConfluentDecoder::createFailingReader)
            .orElseGet(() -> resolver.createRecordReader(schema, readerSchema, columns, getSinks()))
        : createFailingReader(
            "the Avro value has the type %s; expected a record"
                .formatted(schema.getType().getName()));
  }

  private static AvroReader createFailingReader(String reason) {
    return _ -> {
      throw TextValues.createRecordError(reason);
    };
  }

  @Override
  protected void decodeRecord(byte[] bytes, int start, int end) {
    if (!SchemaCache.hasHeader(bytes, start, end)) {
      throw TextValues.createRecordError(
          "the record does not start with the byte 0 and a schema id");
    }
    AvroFormats.readRecord(
        readers.getValue(bytes, start),
        input.setRecord(bytes, start + SchemaCache.HEADER_BYTES, end));
  }
}
