package dev.keelson.formats.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.StoredField;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.value.BinaryInput;
import dev.keelson.formats.value.ValueSink;
import dev.keelson.spi.TableColumns;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a writer schema against declared types. A value that its type cannot hold makes only its
 * own record malformed, because it may be in a branch of a union that other records never use.
 */
final class AvroReaders {
  /** Those of the table, or of the ROW that is being resolved. */
  private final DeclaredFields declaredColumns;

  AvroReaders(DeclaredFields declaredColumns) {
    this.declaredColumns = declaredColumns;
  }

  /**
   * Matches the fields of a record with {@code columns} by name or alias. A column without a field
   * has its default in {@code readerSchema}, or is NULL. The record is malformed if such a column
   * has a field with a similar name.
   */
  AvroReader createRecordReader(
      Schema writerSchema,
      @Nullable Schema readerSchema,
      List<Field> columns,
      List<ValueSink> sinks) {
    List<Schema.Field> fields = writerSchema.getFields();
    List<AvroReader> steps =
        new ArrayList<>(
            Lists.transform(fields, field -> AvroSkipper.createSkipper(field.schema())));
    BitSet matchedFields = new BitSet();
    for (int index = 0; index < columns.size(); index++) {
      String name = columns.get(index).name();
      Schema.Field readerField =
          readerSchema == null ? null : findField(readerSchema, List.of(name));
      Schema.Field field = findWriterField(writerSchema, readerSchema, name);
      if (field == null) {
        for (Schema.Field other : fields) {
          if (declaredColumns.isSimilarName(name, other.name())) {
            return _ -> {
              throw TextValues.createRecordError(
                  DeclaredFields.describeSimilarName(name, other.name()));
            };
          }
        }
        steps.add(createDefaultReader(readerField, sinks.get(index)));
        continue;
      }
      AvroReader reader =
          createReader(
              field.schema(), readerField == null ? null : readerField.schema(), sinks.get(index));
      steps.set(
          field.pos(),
          matchedFields.get(field.pos()) ? combineReaders(steps.get(field.pos()), reader) : reader);
      matchedFields.set(field.pos());
    }
    AvroReader[] readers = steps.toArray(AvroReader[]::new);
    return input -> {
      for (AvroReader reader : readers) {
        reader.readValue(input);
      }
    };
  }

  private static Schema.@Nullable Field findWriterField(
      Schema writerSchema, @Nullable Schema readerSchema, String name) {
    Schema.Field readerField = readerSchema == null ? null : findField(readerSchema, List.of(name));
    List<String> names = new ArrayList<>(List.of(name));
    names.addAll(readerField == null ? List.of() : readerField.aliases());
    return findField(writerSchema, names);
  }

  /** Describes a field of {@code writerSchema} that holds the row, if there is one. */
  Optional<String> findEnvelopeError(
      Schema writerSchema, @Nullable Schema readerSchema, List<Field> columns) {
    return declaredColumns
        .findEnvelope(
            columns.stream()
                .filter(
                    column -> findWriterField(writerSchema, readerSchema, column.name()) == null)
                .toList(),
            listStoredFields(writerSchema, DeclaredFields.MAX_ENVELOPE_DEPTH))
        .map(DeclaredFields.Envelope::describeError);
  }

  /** A schema can be recursive, so only {@code depth} levels below its fields are listed. */
  private static List<StoredField> listStoredFields(Schema schema, int depth) {
    return switch (schema.getType()) {
      case RECORD ->
          Lists.transform(
              schema.getFields(),
              field ->
                  new StoredField(
                      field.name(),
                      depth == 0 ? List.of() : listStoredFields(field.schema(), depth - 1)));
      case UNION ->
          schema.getTypes().stream()
              .flatMap(branch -> listStoredFields(branch, depth).stream())
              .toList();
      case ARRAY -> listStoredFields(schema.getElementType(), depth);
      default -> List.of();
    };
  }

  /** A field supplies two columns if one has its name and the other its alias. */
  private static AvroReader combineReaders(AvroReader first, AvroReader second) {
    BinaryInput copy = new BinaryInput();
    return input -> {
      first.readValue(
          copy.setRecord(
              input.getArray(),
              input.getPosition(),
              input.getPosition() + input.getRemainingBytes()));
      second.readValue(input);
    };
  }

  static Schema.@Nullable Field findField(Schema record, List<String> names) {
    List<Schema.Field> fields = record.getFields();
    for (String name : names) {
      OptionalInt index = TableColumns.findName(Lists.transform(fields, Schema.Field::name), name);
      if (index.isPresent()) {
        return fields.get(index.getAsInt());
      }
    }
    return fields.stream()
        .filter(field -> field.aliases().stream().anyMatch(names.getFirst()::equalsIgnoreCase))
        .findFirst()
        .orElse(null);
  }

  private AvroReader createDefaultReader(Schema.@Nullable Field field, ValueSink sink) {
    if (field == null || !field.hasDefaultValue()) {
      return _ -> sink.writeNull();
    }
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    try {
      new GenericDatumWriter<>(field.schema())
          .write(
              GenericData.get().getDefaultValue(field),
              EncoderFactory.get().directBinaryEncoder(encoded, null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int length = encoded.size();
    byte[] bytes = Arrays.copyOf(encoded.toByteArray(), length + BufferPool.PADDING_BYTES);
    AvroReader reader = createReader(field.schema(), null, sink);
    BinaryInput constant = new BinaryInput();
    return _ -> reader.readValue(constant.setRecord(bytes, 0, length));
  }

  private AvroReader createReader(Schema schema, @Nullable Schema readerSchema, ValueSink sink) {
    TypeKind kind = sink.getType().kind();
    Schema branch = findBranch(readerSchema, schema);
    AvroReader reader =
        switch (schema.getType()) {
          case NULL -> _ -> sink.writeNull();
          case UNION -> createUnionReader(schema, readerSchema, sink);
          case BOOLEAN ->
              kind == TypeKind.BOOLEAN
                  ? input -> sink.writeStoredValue(AvroSkipper.checkIndex(input.readVarint(), 2))
                  : null;
          case INT, LONG -> findIntegerReader(schema.getLogicalType(), sink);
          case FLOAT ->
              sink.getType().isFloatingPoint()
                  ? input -> sink.writeDouble(Float.intBitsToFloat(input.readInt()))
                  : null;
          case DOUBLE ->
              kind == TypeKind.DOUBLE
                  ? input -> sink.writeDouble(Double.longBitsToDouble(input.readLong()))
                  : null;
          case STRING, BYTES, FIXED -> findBytesReader(schema, sink);
          case ENUM -> kind == TypeKind.VARCHAR ? createEnumReader(schema, sink) : null;
          case RECORD -> kind == TypeKind.ROW ? createRowReader(schema, branch, sink) : null;
          case ARRAY ->
              kind == TypeKind.ARRAY
                  ? createCollectionReader(
                      createReader(
                          schema.getElementType(),
                          branch == null ? null : branch.getElementType(),
                          sink.listChildren().getFirst()),
                      sink)
                  : null;
          case MAP -> kind == TypeKind.MAP ? createMapReader(schema, branch, sink) : null;
        };
    if (reader != null) {
      return reader;
    }
    String typeName =
        schema.getLogicalType() == null
            ? schema.getType().getName()
            : schema.getLogicalType().getName();
    return _ -> {
      throw sink.createTypeError("Avro's " + typeName);
    };
  }

  /**
   * Returns the branch of {@code readerSchema} that resolves {@code writerSchema}. Of several
   * records, that is the one with the writer's name or alias.
   */
  private static @Nullable Schema findBranch(@Nullable Schema readerSchema, Schema writerSchema) {
    List<Schema> branches =
        Optional.ofNullable(readerSchema).stream()
            .flatMap(union -> union.isUnion() ? union.getTypes().stream() : Stream.of(union))
            .filter(branch -> branch.getType() == writerSchema.getType())
            .toList();
    if (branches.size() == 1) {
      return branches.getFirst();
    }
    String fullName = writerSchema.getFullName();
    return Stream.<Predicate<Schema>>of(
            branch -> branch.getFullName().equals(fullName),
            branch -> branch.getAliases().contains(fullName),
            branch -> branch.getName().equals(writerSchema.getName()))
        .flatMap(rule -> branches.stream().filter(rule))
        .findFirst()
        .orElse(null);
  }

  private AvroReader createUnionReader(
      Schema schema, @Nullable Schema readerSchema, ValueSink sink) {
    AvroReader[] branches =
        schema.getTypes().stream()
            .map(branch -> createReader(branch, readerSchema, sink))
            .toArray(AvroReader[]::new);
    return input ->
        branches[AvroSkipper.checkIndex(input.readZigzag(), branches.length)].readValue(input);
  }

  private static @Nullable AvroReader findIntegerReader(
      @Nullable LogicalType logicalType, ValueSink sink) {
    if (TextValues.isNumber(sink.getType())) {
      return input -> sink.writeInteger(input.readZigzag());
    }
    String name = logicalType == null ? "" : logicalType.getName();
    if (sink.getType().kind() == TypeKind.DATE && name.equals("date")) {
      return input -> sink.writeDays(input.readZigzag());
    }
    TimeUnit unit =
        name.endsWith("millis")
            ? TimeUnit.MILLISECONDS
            : name.endsWith("micros") ? TimeUnit.MICROSECONDS : TimeUnit.NANOSECONDS;
    boolean isTime =
        sink.getType().kind() == TypeKind.TIME
            ? name.startsWith("time-")
            : sink.isTimestamp() && name.contains("timestamp-");
    return isTime ? input -> sink.writeTime(input.readZigzag(), unit) : null;
  }

  private static @Nullable AvroReader findBytesReader(Schema schema, ValueSink sink) {
    int fixedLength = schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : -1;
    if (fixedLength == 2 * Long.BYTES
        && sink.getType().kind() == TypeKind.VARCHAR
        && "uuid".equals(schema.getProp(LogicalType.LOGICAL_TYPE_PROP))) {
      return input ->
          sink.writeObject(
              new UUID(Long.reverseBytes(input.readLong()), Long.reverseBytes(input.readLong()))
                  .toString());
    }
    if (sink.isString()
        && !(sink.getType().kind() == TypeKind.VARCHAR
            && schema.getLogicalType() instanceof LogicalTypes.Decimal)) {
      return input ->
          sink.writeString(
              input.getArray(),
              input.skipBytes(fixedLength < 0 ? input.readZigzag() : fixedLength),
              input.getPosition());
    }
    return schema.getLogicalType() instanceof LogicalTypes.Decimal decimal
            && TextValues.isNumber(sink.getType())
        ? input ->
            sink.writeDecimal(
                input.getArray(),
                input.skipBytes(fixedLength < 0 ? input.readZigzag() : fixedLength),
                input.getPosition(),
                decimal.getScale())
        : null;
  }

  private static AvroReader createEnumReader(Schema schema, ValueSink sink) {
    byte[][] symbols =
        schema.getEnumSymbols().stream()
            .map(symbol -> symbol.getBytes(UTF_8))
            .toArray(byte[][]::new);
    return input -> {
      byte[] symbol = symbols[AvroSkipper.checkIndex(input.readZigzag(), symbols.length)];
      sink.writeStoredBytes(symbol, 0, symbol.length);
    };
  }

  private AvroReader createRowReader(Schema schema, @Nullable Schema readerSchema, ValueSink sink) {
    AvroReader fields =
        new AvroReaders(declaredColumns.declareNestedFields(sink.getType().fields()))
            .createRecordReader(schema, readerSchema, sink.getType().fields(), sink.listChildren());
    return input -> {
      fields.readValue(input);
      sink.writeComponents();
    };
  }

  private AvroReader createMapReader(Schema schema, @Nullable Schema readerSchema, ValueSink sink) {
    AvroReader key =
        createReader(Schema.create(Schema.Type.STRING), null, sink.listChildren().getFirst());
    AvroReader value =
        createReader(
            schema.getValueType(),
            readerSchema == null ? null : readerSchema.getValueType(),
            sink.listChildren().getLast());
    return createCollectionReader(
        input -> {
          key.readValue(input);
          value.readValue(input);
          sink.addEntry();
        },
        sink);
  }

  private static AvroReader createCollectionReader(AvroReader item, ValueSink sink) {
    return input -> {
      sink.clearComponents();
      AvroSkipper.readItems(input, item);
      sink.writeComponents();
    };
  }
}
