package dev.keelson.worker.publish;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RejectedRowStoreTest {
  @Test
  void readsALargeListInBoundedMemory(@TempDir Path directory) {
    RejectedRowStore store =
        new RejectedRowStore(
            new ConnectorContext(new ObjectStores(Map.of()), ObjectUris.toUri(directory), Map.of()),
            new FencingToken("cluster", 1));
    PublishRequest request = PublishRequest.newBuilder().setJobId("job").build();
    List<RejectedRow> expectedRows =
        IntStream.range(0, 10_000)
            .mapToObj(index -> new RejectedRow(index + "é".repeat(500), "reason " + index))
            .toList();
    store.createHandler(request, 0).recordRejectedRows(expectedRows);
    MemoryReservation memory = new FixedReservation();

    try (RejectedRows rows = new RejectedRows(memory)) {
      store.readRejectedRows(request, 0, rows);

      assertThat(rows.getRows()).isEqualTo(expectedRows);
      assertThat(memory.getReservedBytes()).isLessThan(2 << 20);
    }
  }
}
