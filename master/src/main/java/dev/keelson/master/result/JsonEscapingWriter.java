package dev.keelson.master.result;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.Writer;

/** Appends text to an open JSON string. A write must not end within a surrogate pair. */
final class JsonEscapingWriter extends Writer {
  private final JsonGenerator json;

  JsonEscapingWriter(JsonGenerator json) {
    this.json = json;
  }

  @Override
  public void write(char[] text, int offset, int length) throws IOException {
    int start = offset;
    for (int index = offset; index < offset + length; index++) {
      if (text[index] < ' ' || text[index] == '"' || text[index] == '\\') {
        json.writeRaw(text, start, index - start);
        char[] escape = JsonStringEncoder.getInstance().quoteAsString(String.valueOf(text[index]));
        json.writeRaw(escape, 0, escape.length);
        start = index + 1;
      }
    }
    json.writeRaw(text, start, offset + length - start);
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}
