package dev.keelson.cli.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.Iterator;
import org.junit.jupiter.api.Test;

class NodeCommandTest {
  @Test
  void failsADrainWhoseWorkerNeverRegistersWithTheNewLeader() {
    Iterator<String> states = Collections.nCopies(10_000, "UNKNOWN").iterator();

    assertThatThrownBy(() -> NodeCommand.waitUntilDrained("w1", () -> "DRAINING", states::next))
        .hasMessage("w1 was lost before it was drained");
  }
}
