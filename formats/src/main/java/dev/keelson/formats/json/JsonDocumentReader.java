package dev.keelson.formats.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import dev.keelson.formats.text.TextValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the records of a file that is one array of objects, or a sequence of indented objects. */
final class JsonDocumentReader {
  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .build();

  private final InputStream text;
  private final int maxRecordBytes;
  private final ByteArrayOutputStream record = new ByteArrayOutputStream();
  private @Nullable JsonParser parser;
  private long recordPosition;

  JsonDocumentReader(InputStream text, int maxRecordBytes) {
    this.text = text;
    this.maxRecordBytes = maxRecordBytes;
  }

  /** Returns the byte position of the record that was started last. */
  long getRecordPosition() {
    return recordPosition;
  }

  /** Passes the next record to {@code decoder}. Returns false at the end of the file. */
  boolean readRecord(Consumer<byte[]> decoder) {
    try {
      if (parser == null) {
        parser = FACTORY.createParser(text);
      }
      if (!advanceToRecord(parser)) {
        return false;
      }
      recordPosition = parser.currentTokenLocation().getByteOffset();
      decoder.accept(copyValue(parser));
      return true;
    } catch (IOException e) {
      throw TextValues.createRecordError(
          "invalid JSON: "
              + (e instanceof JsonProcessingException syntaxError
                  ? syntaxError.getOriginalMessage()
                  : e.getMessage()));
    }
  }

  private static boolean advanceToRecord(JsonParser parser) throws IOException {
    JsonToken token;
    do {
      token = parser.nextToken();
    } while (token == JsonToken.END_ARRAY
        || (token == JsonToken.START_ARRAY && parser.getParsingContext().getNestingDepth() == 1));
    return token != null;
  }

  private byte[] copyValue(JsonParser parser) throws IOException {
    record.reset();
    try (JsonGenerator generator = FACTORY.createGenerator(record)) {
      do {
        if (parser.currentToken().isNumeric()) {
          // The text keeps every digit, which a conversion to double would not.
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
        if (record.size() > maxRecordBytes) {
          throw TextValues.createRecordError(
              "the record is longer than %d bytes".formatted(maxRecordBytes));
        }
      } while (!generator.getOutputContext().inRoot() && parser.nextToken() != null);
    }
    return record.toByteArray();
  }
}
