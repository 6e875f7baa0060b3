package dev.keelson.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.formats.io.BufferPool;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import org.apache.commons.io.input.CloseShieldInputStream;

/**
 * A window over UTF-8 text that knows its position. The buffer has {@link BufferPool}'s padding.
 */
public final class TextInput implements AutoCloseable {
  private static final int INITIAL_BUFFER_BYTES = 256 * 1024;
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  private final InputStream source;
  private final int maxRecordBytes;
  private byte[] buffer = BufferPool.acquireBuffer(INITIAL_BUFFER_BYTES);
  private long bufferPosition;
  private int offset;
  private int limit;
  private boolean isExhausted;

  TextInput(InputStream source, long position, int maxRecordBytes) {
    this.source = source;
    this.bufferPosition = position;
    this.maxRecordBytes = maxRecordBytes;
  }

  public static TextInput openBytes(byte[] text) {
    return new TextInput(new ByteArrayInputStream(text), 0, text.length);
  }

  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the index of the first byte that has not been consumed. */
  public int getOffset() {
    return offset;
  }

  public void setOffset(int offset) {
    this.offset = offset;
  }

  public int getLimit() {
    return limit;
  }

  /** Returns the position in the text of the first byte that has not been consumed. */
  public long getPosition() {
    return bufferPosition + offset;
  }

  public boolean hasBytes() {
    return offset < limit || fillBuffer();
  }

  /** Moves the unconsumed bytes to index 0 and reads more. Returns false at the end of the text. */
  public boolean fillBuffer() {
    int count = limit - offset;
    checkRecordLength(count);
    buffer = BufferPool.compactBuffer(buffer, offset, count, count + count / 2 + 1);
    bufferPosition += offset;
    offset = 0;
    limit = count;
    try {
      limit += source.readNBytes(buffer, count, buffer.length - BufferPool.PADDING_BYTES - count);
    } catch (CharacterCodingException e) {
      throw TextValues.createRecordError(
          "the following text is not valid in the table's 'encoding'");
    } catch (IOException e) {
      throw TextValues.createRecordError(
          "the following compressed data is corrupt or truncated: " + e.getMessage());
    }
    isExhausted = limit < buffer.length - BufferPool.PADDING_BYTES;
    return limit > count;
  }

  /**
   * Consumes the buffered bytes before {@code endIndex}, and returns a pooled buffer that starts
   * with them. The caller owns it.
   */
  public byte[] takeBytes(int endIndex) {
    int length = endIndex - offset;
    int remainingCount = limit - endIndex;
    if (offset > 0 || length < buffer.length / 2) {
      byte[] copy = BufferPool.acquireBuffer(length);
      System.arraycopy(buffer, offset, copy, 0, length);
      offset = endIndex;
      return copy;
    }
    byte[] result = buffer;
    buffer = BufferPool.acquireBuffer(Math.max(INITIAL_BUFFER_BYTES, remainingCount));
    System.arraycopy(result, endIndex, buffer, 0, remainingCount);
    bufferPosition += endIndex;
    limit = remainingCount;
    return result;
  }

  public void checkRecordLength(int length) {
    if (length > maxRecordBytes) {
      throw TextValues.createRecordError(
          "the record exceeds the limit of %d bytes; check for an unclosed quote or a missing line break"
              .formatted(maxRecordBytes));
    }
  }

  /**
   * Buffers the current line and returns the index of its line feed, or the limit if it has none.
   */
  public int findLineEnd() {
    while (true) {
      int end = ByteSearch.findByte(buffer, offset, limit, (byte) '\n');
      if (end < limit) {
        return end;
      }
      if (!fillBuffer()) {
        return limit;
      }
    }
  }

  /**
   * Returns whether the buffer holds the end of the text. False does not imply that more follows.
   */
  public boolean isExhausted() {
    return isExhausted;
  }

  public void skipLine() {
    offset = Math.min(findLineEnd() + 1, limit);
  }

  /**
   * Like {@link #skipLine}, for a line of any length. It may stop at or after {@code maxPosition}.
   */
  public void skipLongLine(long maxPosition) {
    while (getPosition() < maxPosition && hasBytes()) {
      int end = ByteSearch.findByte(buffer, offset, limit, (byte) '\n');
      offset = Math.min(end + 1, limit);
      if (end < limit) {
        return;
      }
    }
  }

  public void skipByteOrderMark() {
    if (getPosition() == 0
        && hasBytes()
        && Arrays.equals(
            buffer,
            0,
            Math.min(limit, BYTE_ORDER_MARK.length),
            BYTE_ORDER_MARK,
            0,
            BYTE_ORDER_MARK.length)) {
      offset = BYTE_ORDER_MARK.length;
    } else if (getPosition() == 0
        && limit >= 2
        && (buffer[0] == 0 || buffer[1] == 0 || (buffer[0] & buffer[1] & 0xFE) == 0xFE)) {
      throw TextValues.createRecordError("the text is not UTF-8; set 'encoding', such as 'UTF-16'");
    }
  }

  /** Returns the text that has not been consumed. Only {@link #close} may be called afterwards. */
  public InputStream openRemainingText() {
    return new SequenceInputStream(
        new ByteArrayInputStream(buffer, offset, limit - offset),
        CloseShieldInputStream.wrap(source));
  }

  @Override
  public void close() {
    BufferPool.releaseBuffer(buffer);
    buffer = BufferPool.EMPTY_BUFFER;
    try {
      source.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
