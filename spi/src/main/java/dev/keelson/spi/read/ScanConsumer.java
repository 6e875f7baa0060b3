package dev.keelson.spi.read;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * A consumer that lets a reader drop rows before it has decoded all of their columns.
 *
 * @param retainsBatches replaces the property of {@code output}
 * @param droppedRowListener receives the count of rows that {@code filters} have dropped from each
 *     batch, before {@code output} receives the rest
 * @param unreadFields the fields of ROW columns in whose place the reader may emit NULL
 */
public record ScanConsumer(
    BatchConsumer output,
    @Override boolean retainsBatches,
    List<RowFilter> filters,
    IntConsumer droppedRowListener,
    Set<FieldPath> unreadFields)
    implements BatchConsumer {
  /** Returns {@code output} itself, or an equivalent consumer without filters. */
  public static ScanConsumer fromConsumer(BatchConsumer output) {
    return output instanceof ScanConsumer consumer ? consumer : createUnfiltered(output, Set.of());
  }

  public static ScanConsumer createUnfiltered(BatchConsumer output, Set<FieldPath> unreadFields) {
    return new ScanConsumer(output, output.retainsBatches(), List.of(), _ -> {}, unreadFields);
  }

  public static Set<FieldPath> getUnreadFields(BatchConsumer output) {
    return output instanceof ScanConsumer consumer ? consumer.unreadFields : Set.of();
  }

  @Override
  public void addBatch(RowBatch batch) {
    output.addBatch(batch);
  }
}
