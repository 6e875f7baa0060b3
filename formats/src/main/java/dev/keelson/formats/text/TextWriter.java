package dev.keelson.formats.text;

import com.google.common.io.CountingOutputStream;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.FormatWriter;
import dev.keelson.storage.ObjectUpload;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.apache.commons.io.output.CloseShieldOutputStream;

/** Writes one line per row. */
final class TextWriter implements FormatWriter {
  private static final int FLUSH_BYTES = 128 * 1024;

  private final CountingOutputStream file;
  private final OutputStream output;
  private final RowEncoder encoder;
  private final ByteWriter lines = new ByteWriter(0);

  TextWriter(ObjectUpload upload, TextCompression compression, byte[] header, RowEncoder encoder) {
    this.encoder = encoder;
    // Closing the compressor writes its trailer, and must not discard the upload.
    file = new CountingOutputStream(CloseShieldOutputStream.wrap(upload));
    lines.writeBytes(header, 0, header.length);
    try {
      output = compression.compress(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void addBatch(RowBatch batch) {
    for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
      encoder.encodeRow(batch, rowIndex, lines);
      lines.writeByte('\n');
      if (lines.getSize() >= FLUSH_BYTES) {
        flushLines(false);
      }
    }
  }

  @Override
  public long getWrittenBytes() {
    return file.getCount();
  }

  @Override
  public void finishFile() {
    flushLines(true);
  }

  private void flushLines(boolean isLast) {
    try {
      output.write(lines.getArray(), 0, lines.getSize());
      lines.setSize(0);
      if (isLast) {
        output.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
