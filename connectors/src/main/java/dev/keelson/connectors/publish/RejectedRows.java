package dev.keelson.connectors.publish;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.spi.publish.RejectedRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Collects the rows that one commit omits, and accounts for them in {@code memory}. */
public final class RejectedRows implements AutoCloseable {
  private static final int ROW_OVERHEAD_BYTES = 128;

  private final List<RejectedRow> rows = new ArrayList<>();
  private final MemoryReservation memory;
  private long byteCount;

  public RejectedRows(MemoryReservation memory) {
    this.memory = memory;
  }

  public void addRow(String content, String reason) {
    byteCount += ROW_OVERHEAD_BYTES + (long) Character.BYTES * (content.length() + reason.length());
    memory.resize(byteCount);
    rows.add(new RejectedRow(content, reason));
  }

  public List<RejectedRow> getRows() {
    return Collections.unmodifiableList(rows);
  }

  @Override
  public void close() {
    memory.close();
  }
}
