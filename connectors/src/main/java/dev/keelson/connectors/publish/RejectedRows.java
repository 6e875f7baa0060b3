package dev.keelson.connectors.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.spi.publish.RejectedRow;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows that one commit omits. The first rows stay in {@code memory}, and the others go
 * to a temporary file, because a sink can reject all rows of a checkpoint.
 */
public final class RejectedRows implements AutoCloseable {
  private static final int ROW_OVERHEAD_BYTES = 128;
  private static final int MAX_BUFFERED_BYTES = 1 << 20;

  private final List<RejectedRow> bufferedRows = new ArrayList<>();
  private final MemoryReservation memory;
  private long bufferedBytes;
  private @Nullable FileChannel file;
  // The file has the content and the reason of each row. These are their starts, and the file's
  // end.
  private long[] offsets = {0};
  private int stringCount;

  public RejectedRows(MemoryReservation memory) {
    this.memory = memory;
  }

  public void addRow(String content, String reason) {
    if (bufferedBytes > MAX_BUFFERED_BYTES) {
      writeString(content);
      writeString(reason);
      return;
    }
    bufferedBytes +=
        ROW_OVERHEAD_BYTES + (long) Character.BYTES * (content.length() + reason.length());
    memory.resize(bufferedBytes);
    bufferedRows.add(new RejectedRow(content, reason));
  }

  /** Returns a view, which is valid until {@link #close}. */
  public List<RejectedRow> getRows() {
    return new AbstractList<>() {
      @Override
      public RejectedRow get(int index) {
        int stringIndex = 2 * (Objects.checkIndex(index, size()) - bufferedRows.size());
        return stringIndex < 0
            ? bufferedRows.get(index)
            : new RejectedRow(readString(stringIndex), readString(stringIndex + 1));
      }

      @Override
      public int size() {
        return bufferedRows.size() + stringCount / 2;
      }
    };
  }

  private void writeString(String text) {
    if (stringCount + 1 == offsets.length) {
      memory.resize(bufferedBytes + 2L * offsets.length * Long.BYTES);
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    ByteBuffer bytes = ByteBuffer.wrap(text.getBytes(UTF_8));
    try {
      if (file == null) {
        file =
            FileChannel.open(
                Files.createTempFile("keelson-rejected-", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
      }
      while (bytes.hasRemaining()) {
        file.write(bytes);
      }
    } catch (IOException e) {
      throw createDiskError(e);
    }
    offsets[stringCount + 1] = offsets[stringCount] + bytes.limit();
    stringCount++;
  }

  private String readString(int index) {
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(offsets[index + 1] - offsets[index]));
    try {
      while (bytes.hasRemaining()) {
        if (requireNonNull(file).read(bytes, offsets[index] + bytes.position()) < 0) {
          throw new EOFException();
        }
      }
    } catch (IOException e) {
      throw createDiskError(e);
    }
    return new String(bytes.array(), UTF_8);
  }

  private static KeelsonException createDiskError(IOException cause) {
    return new KeelsonException(
        ErrorCode.LOCAL_DISK_FAILURE,
        "Cannot use the temporary file for rejected rows: " + cause,
        cause);
  }

  @Override
  public void close() {
    memory.close();
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw createDiskError(e);
    }
  }
}
