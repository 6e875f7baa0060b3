package dev.keelson.connectors.kafka.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.connectors.kafka.read.OutdatedRows.RowKey;
import dev.keelson.protocol.connector.KafkaRange;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutdatedRowsTest {
  private static final int MAX_EVICTED_HASH_COUNT = 10;

  private OutdatedRows rows = new OutdatedRows(KafkaRange.getDefaultInstance());

  @Test
  void keepsEveryRejectedRowInPositionOfBoundedSize() {
    IntStream.range(0, 5000).forEach(this::addRejection);

    assertThat(restoreRows().getSerializedSize()).isLessThan(16 << 10);
    assertThat(listOutdatedIds(5000)).hasSize(5000);
  }

  /** The rejection of row 0 is the known issue packs-1. */
  @Test
  void rejectsRowInFilterAfterItsCompleteChangeIsEvicted() {
    IntStream.range(0, 600).forEach(this::addRejection);
    IntStream.range(0, 257).forEach(id -> rows.addCompleteChange(createKey(id)));

    assertThat(restoreRows().getSerializedSize()).isLessThan(16 << 10);
    assertThat(listOutdatedIds(257)).containsExactly(0);
    addRejection(1);
    assertThat(listOutdatedIds(257)).containsExactly(0, 1);
    assertThat(listOutdatedIds(900)).allMatch(id -> id < 600);
  }

  private void addRejection(int id) {
    rows.addRejection(createKey(id), Set.of(), MAX_EVICTED_HASH_COUNT);
  }

  /** Returns the position through which {@link #rows} have passed. */
  private KafkaRange restoreRows() {
    KafkaRange.Builder position = KafkaRange.newBuilder();
    rows.writeRows(position);
    rows = new OutdatedRows(position.build());
    return position.build();
  }

  private List<Integer> listOutdatedIds(int endId) {
    return IntStream.range(0, endId)
        .filter(id -> !rows.listOutdatedColumns(createKey(id), Set.of("terms")).isEmpty())
        .boxed()
        .toList();
  }

  private static RowKey createKey(int id) {
    return new RowKey(id, OptionalLong.empty());
  }
}
