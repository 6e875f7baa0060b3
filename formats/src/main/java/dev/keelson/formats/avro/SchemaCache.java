package dev.keelson.formats.avro;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.LittleEndian;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one decoder derives from the schemas that its records name. Such a record starts with the
 * byte 0 and a big-endian schema id. One thread calls it.
 */
public final class SchemaCache<T> {
  public static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** Exceeds the records of a group, so no schema is evicted between its request and its use. */
  private static final int MAX_SCHEMA_COUNT = 256;

  private static final long UNKNOWN_ID_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final SchemaRegistry registry;
  private final BiFunction<Integer, List<String>, T> schemaParser;
  private final Function<String, T> failureFactory;

  /** In the order of their last use. */
  private final SequencedMap<Integer, T> valuesById = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Integer, SchemaRequest> requestsById = new HashMap<>();

  /** The ids that the registry lacked, with the time at which it is asked again. */
  private final Map<Integer, Long> retryNanosById = new HashMap<>();

  private int lastId;
  private @Nullable T lastValue;

  /**
   * @param schemaParser takes an id and the texts of {@link SchemaRegistry.Found}
   * @param failureFactory takes the reason why the records with an id are malformed
   */
  public SchemaCache(
      SchemaRegistry registry,
      BiFunction<Integer, List<String>, T> schemaParser,
      Function<String, T> failureFactory) {
    this.registry = registry;
    this.schemaParser = schemaParser;
    this.failureFactory = failureFactory;
  }

  public static boolean hasHeader(byte[] bytes, int start, int end) {
    return end - start >= HEADER_BYTES && bytes[start] == 0;
  }

  public static int getSchemaId(byte[] bytes, int start) {
    return Integer.reverseBytes(LittleEndian.getInt(bytes, start + 1));
  }

  /** Requires a record with a header, for which {@link #findWaitCause} has returned nothing. */
  public T getValue(byte[] bytes, int start) {
    return requireNonNull(findValue(getSchemaId(bytes, start)));
  }

  private @Nullable T findValue(int id) {
    if (lastValue == null || id != lastId) {
      lastId = id;
      lastValue = valuesById.get(id);
    }
    return lastValue;
  }

  /** See {@code RecordDecoder.findWaitCause}. */
  public Optional<String> findWaitCause(byte[] bytes, int start, int end) {
    if (!hasHeader(bytes, start, end)) {
      return Optional.empty();
    }
    int id = getSchemaId(bytes, start);
    boolean isOutdated =
        !retryNanosById.isEmpty()
            && retryNanosById.get(id) instanceof Long retryNanos
            && System.nanoTime() - retryNanos > 0;
    return findValue(id) == null || isOutdated ? requestSchema(id) : Optional.empty();
  }

  private Optional<String> requestSchema(int id) {
    SchemaRequest request = requestsById.computeIfAbsent(id, _ -> new SchemaRequest(registry, id));
    SchemaRegistry.Response response = request.pollResponse().orElse(null);
    if (response == null) {
      return Optional.of(request.describeWait());
    }
    requestsById.remove(id);
    if (valuesById.size() == MAX_SCHEMA_COUNT) {
      retryNanosById.remove(requireNonNull(valuesById.pollFirstEntry()).getKey());
    }
    lastValue = null;
    retryNanosById.remove(id);
    if (response instanceof SchemaRegistry.Unusable unusable && unusable.isUnknownId()) {
      retryNanosById.put(id, System.nanoTime() + UNKNOWN_ID_RETRY_NANOS);
    }
    valuesById.put(
        id,
        switch (response) {
          case SchemaRegistry.Found(List<String> texts) -> schemaParser.apply(id, texts);
          case SchemaRegistry.Unusable(String reason, boolean _) -> failureFactory.apply(reason);
        });
    return Optional.empty();
  }
}
