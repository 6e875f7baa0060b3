package dev.keelson.formats.avro;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordFormat;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.value.BinaryInput;
import dev.keelson.formats.value.SequentialDecoder;
import dev.keelson.spi.TableOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** Parses the options of the formats {@code avro} and {@code avro-confluent}. */
public final class AvroFormats {
  private AvroFormats() {}

  /**
   * Each record is one value of a fixed schema. The keys of the options start with {@code prefix}.
   */
  public static RecordFormat parsePlainFormat(
      TableOptions options, String prefix, List<Field> columns, Set<String> notNullNames) {
    String key = prefix + "schema";
    Schema schema =
        parseSchemaOption(options, key, columns)
            .orElseGet(() -> deriveSchema(options, key, columns, notNullNames));
    return readColumns ->
        new PlainDecoder(
            new AvroReaders(new DeclaredFields(columns, options)), schema, readColumns);
  }

  /** Each record names its writer schema in a schema registry. */
  public static RecordFormat parseConfluentFormat(
      TableOptions options, String prefix, List<Field> columns) {
    SchemaRegistry registry =
        SchemaRegistry.parseOptions(options, prefix, SchemaRegistry.SchemaType.AVRO);
    Schema readerSchema = parseSchemaOption(options, prefix + "schema", columns).orElse(null);
    return readColumns ->
        new ConfluentDecoder(
            registry,
            readerSchema,
            new AvroReaders(new DeclaredFields(columns, options)),
            readColumns);
  }

  private static Optional<Schema> parseSchemaOption(
      TableOptions options, String key, List<Field> columns) {
    String text = options.findString(key).orElse(null);
    if (text == null) {
      return Optional.empty();
    }
    Schema schema;
    try {
      schema = new Schema.Parser(NameValidator.NO_VALIDATION).parse(text);
    } catch (RuntimeException e) {
      throw options.createValueError(key, "an Avro schema (%s)".formatted(e.getMessage()));
    }
    for (Field column : columns) {
      if (schema.getType() != Schema.Type.RECORD
          || AvroReaders.findField(schema, List.of(column.name())) == null) {
        throw options.createValueError(key, "a record with the field " + column.name());
      }
    }
    return Optional.of(schema);
  }

  /** Returns the schema with which Flink writes {@code columns}. */
  private static Schema deriveSchema(
      TableOptions options, String key, List<Field> columns, Set<String> notNullNames) {
    List<Schema.Field> fields = new ArrayList<>();
    for (Field column : columns) {
      DataType type = column.type();
      Schema schema =
          switch (type.kind()) {
            case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
            case TINYINT, SMALLINT, INTEGER -> Schema.create(Schema.Type.INT);
            case BIGINT -> Schema.create(Schema.Type.LONG);
            case REAL -> Schema.create(Schema.Type.FLOAT);
            case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
            case VARCHAR, VARBINARY -> Schema.create(Schema.Type.BYTES);
            case DECIMAL ->
                LogicalTypes.decimal(type.precision(), type.scale())
                    .addToSchema(Schema.create(Schema.Type.BYTES));
            case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
            case TIME -> LogicalTypes.timeMillis().addToSchema(Schema.create(Schema.Type.INT));
            case TIMESTAMP, TIMESTAMP_TZ ->
                LogicalTypes.timestampMillis().addToSchema(Schema.create(Schema.Type.LONG));
            default ->
                throw options.createValueError(
                    key,
                    "the writer's schema, because column %s has the type %s"
                        .formatted(column.name(), type));
          };
      // A column's name need not be a valid name in Avro, but an alias can be any text.
      fields.add(
          new Schema.Field(
              "keelson_field_" + fields.size(),
              notNullNames.contains(column.name())
                  ? schema
                  : Schema.createUnion(Schema.create(Schema.Type.NULL), schema)));
      fields.getLast().addAlias(column.name());
    }
    return Schema.createRecord("record", null, "keelson", false, fields);
  }

  /** Reads a whole record. Bytes after it show that the writer had another schema. */
  static void readRecord(AvroReader reader, BinaryInput input) {
    reader.readValue(input);
    if (input.getRemainingBytes() > 0) {
      throw TextValues.createRecordError(
          "%d bytes follow the last field of the Avro schema".formatted(input.getRemainingBytes()));
    }
  }

  private static final class PlainDecoder extends SequentialDecoder {
    private final AvroReader reader;
    private final BinaryInput input = new BinaryInput();

    PlainDecoder(AvroReaders resolver, Schema schema, List<Field> columns) {
      super(columns);
      reader = resolver.createRecordReader(schema, null, columns, getSinks());
    }

    @Override
    protected void decodeRecord(byte[] bytes, int start, int end) {
      readRecord(reader, input.setRecord(bytes, start, end));
    }
  }
}
