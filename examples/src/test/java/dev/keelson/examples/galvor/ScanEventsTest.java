package dev.keelson.examples.galvor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.api.client.ApiJson;
import java.io.IOException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanEventsTest {
  private static final int EVENT_COUNT = 50_000;

  @Test
  void expectedTotalsEqualTotalsOfParsedEvents() throws IOException {
    ScanEvents events = new ScanEvents(7);
    Map<List<Object>, DepotTotal> totals = new HashMap<>();
    for (int index = 0; index < EVENT_COUNT; index++) {
      JsonNode event = ApiJson.decode(events.generateEvent(), JsonNode.class);
      LocalDate date =
          LocalDateTime.parse(event.get("scan_time").asText().replace(' ', 'T')).toLocalDate();
      int depotId = event.get("depot_id").asInt();
      totals.merge(
          List.of(depotId, date),
          new DepotTotal(depotId, date, 1, event.get("fee_cents").asLong()),
          (left, right) ->
              new DepotTotal(
                  depotId,
                  date,
                  left.scanCount() + right.scanCount(),
                  left.billedCents() + right.billedCents()));
    }

    assertThat(events.getExpectedTotals()).isEqualTo(Set.copyOf(totals.values()));
  }

  @Test
  void repeatsOnePercentAndSendsNinePercentToTopDepot() {
    ScanEvents events = new ScanEvents(7);
    long distinctCount =
        Stream.generate(() -> new String(events.generateEvent(), UTF_8))
            .limit(EVENT_COUNT)
            .distinct()
            .count();
    long topDepotCount =
        events.getExpectedTotals().stream()
            .filter(total -> total.depotId() == 1)
            .mapToLong(DepotTotal::scanCount)
            .sum();

    assertThat(1 - (double) distinctCount / EVENT_COUNT).isBetween(0.008, 0.012);
    assertThat((double) topDepotCount / EVENT_COUNT).isBetween(0.08, 0.10);
  }
}
