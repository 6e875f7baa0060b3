package dev.keelson.master.result;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.keelson.columnar.RowBatch;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The JSON around and within the rows of one result page. Each row is an array. */
public interface JsonPageWriter {
  /** Ends with the start of the array of rows. */
  void writeStart(JsonGenerator json) throws IOException;

  void writeValues(JsonGenerator json, RowBatch batch, int rowIndex) throws IOException;

  /** {@code nextPageToken} is null after the result's last row. */
  void writeEnd(JsonGenerator json, @Nullable String nextPageToken) throws IOException;
}
