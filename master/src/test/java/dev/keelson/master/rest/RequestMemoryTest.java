package dev.keelson.master.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.master.request.RequestRefusedException.Reason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {
  @Test
  void refusesOnlyLargeBodiesWhileOthersHoldTheMemory() throws IOException {
    RequestMemory memory = new RequestMemory(256 << 20, Duration.ZERO);
    try (RequestMemory.Reservation second = memory.createReservation()) {
      try (RequestMemory.Reservation first = memory.createReservation()) {
        assertThat(readBody(first, 5 << 20)).hasSize(5 << 20);
        assertThatThrownBy(() -> readBody(second, 5 << 20))
            .hasFieldOrPropertyWithValue("reason", Reason.TOO_MANY_JOBS);
        assertThat(readBody(second, 1000)).hasSize(1000);
      }
      assertThat(readBody(second, 5 << 20)).hasSize(5 << 20);
    }
  }

  private static byte[] readBody(RequestMemory.Reservation reservation, int length)
      throws IOException {
    return reservation.readBody(new ByteArrayInputStream(new byte[length]), length);
  }
}
