package dev.keelson.formats.avro;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.Field;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.value.BinaryInput;
import dev.keelson.formats.value.SequentialDecoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Decodes records that are the byte 0, a big-endian schema id and an Avro value. */
final class ConfluentDecoder extends SequentialDecoder {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** Exceeds the records of a group, so no schema is evicted between its request and its use. */
  private static final int MAX_SCHEMA_COUNT = 256;

  private static final long UNKNOWN_ID_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final SchemaRegistry registry;
  private final @Nullable Schema readerSchema;
  private final List<Field> columns;
  private final BinaryInput input = new BinaryInput();

  /** In the order of their last use. */
  private final SequencedMap<Integer, AvroReader> readersById =
      new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Integer, SchemaRequest> requestsById = new HashMap<>();

  /** The ids that the registry lacked, with the time at which it is asked again. */
  private final Map<Integer, Long> retryNanosById = new HashMap<>();

  private int lastId;
  private @Nullable AvroReader lastReader;

  ConfluentDecoder(SchemaRegistry registry, @Nullable Schema readerSchema, List<Field> columns) {
    super(columns);
    this.registry = registry;
    this.readerSchema = readerSchema;
    this.columns = columns;
  }

  private static boolean hasHeader(byte[] bytes, int start, int end) {
    return end - start >= HEADER_BYTES && bytes[start] == 0;
  }

  private static int getSchemaId(byte[] bytes, int start) {
    return Integer.reverseBytes(LittleEndian.getInt(bytes, start + 1));
  }

  private @Nullable AvroReader findReader(int id) {
    if (lastReader == null || id != lastId) {
      lastId = id;
      lastReader = readersById.get(id);
    }
    return lastReader;
  }

  @Override
  public Optional<String> findWaitCause(byte[] bytes, int start, int end) {
    if (!hasHeader(bytes, start, end)) {
      return Optional.empty();
    }
    int id = getSchemaId(bytes, start);
    boolean isOutdated =
        !retryNanosById.isEmpty()
            && retryNanosById.get(id) instanceof Long retryNanos
            && System.nanoTime() - retryNanos > 0;
    return findReader(id) == null || isOutdated ? requestSchema(id) : Optional.empty();
  }

  private Optional<String> requestSchema(int id) {
    SchemaRequest request = requestsById.computeIfAbsent(id, _ -> new SchemaRequest(registry, id));
    SchemaRegistry.Response response = request.pollResponse().orElse(null);
    if (response == null) {
      return Optional.of(request.describeWait());
    }
    requestsById.remove(id);
    if (readersById.size() == MAX_SCHEMA_COUNT) {
      retryNanosById.remove(requireNonNull(readersById.pollFirstEntry()).getKey());
    }
    lastReader = null;
    retryNanosById.remove(id);
    if (response instanceof SchemaRegistry.Unusable unusable && unusable.isUnknownId()) {
      retryNanosById.put(id, System.nanoTime() + UNKNOWN_ID_RETRY_NANOS);
    }
    readersById.put(
        id,
        switch (response) {
          case SchemaRegistry.Found(Schema schema) -> createReader(schema);
          case SchemaRegistry.Unusable(String reason, boolean _) -> createFailingReader(reason);
        });
    return Optional.empty();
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
        ? AvroReaders.createRecordReader(schema, readerSchema, columns, getSinks())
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
    if (!hasHeader(bytes, start, end)) {
      throw TextValues.createRecordError(
          "the record does not start with the byte 0 and a schema id");
    }
    AvroFormats.readRecord(
        requireNonNull(findReader(getSchemaId(bytes, start))),
        input.setRecord(bytes, start + HEADER_BYTES, end));
  }
}
