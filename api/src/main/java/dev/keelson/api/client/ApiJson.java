package dev.keelson.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/** The JSON encoding of the REST records. Unknown properties are ignored, so records can grow. */
public final class ApiJson {
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
              JsonFactory.builder()
                  // A result value can exceed Jackson's default limit.
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
                  .build())
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private ApiJson() {}

  /**
   * Builds the codecs of {@code type}, which otherwise delays its first use by tens of
   * milliseconds.
   */
  public static void prepareCodecs(Class<?> type) {
    var _ = MAPPER.readerFor(type);
    var _ = MAPPER.writerFor(type);
  }

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("Cannot encode " + value.getClass() + " as JSON", e);
    }
  }

  /** Returns the encoding of {@code value} as text. */
  public static String format(Object value) {
    return new String(encode(value), UTF_8);
  }

  public static <T> T decode(byte[] json, Class<T> type) throws IOException {
    T value = MAPPER.readValue(json, type);
    if (value == null) {
      throw new IOException("The JSON value is null; expected " + type.getSimpleName());
    }
    return value;
  }
}
