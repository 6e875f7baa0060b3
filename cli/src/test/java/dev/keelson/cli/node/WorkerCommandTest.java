package dev.keelson.cli.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.transport.NodeAddress;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerCommandTest {
  /** The check only parses the addresses, and opens no connection. */
  @Test
  void refusesToAdvertiseAWildcardAddressOnlyInAClusterOfSeveralHosts() throws IOException {
    NodeAddress wildcard = NodeAddress.parse("0.0.0.0:7500");
    List<NodeAddress> remoteMasters = List.of(NodeAddress.parse("203.0.113.77:7401"));

    WorkerCommand.checkBindAddress(wildcard, List.of(NodeAddress.createLoopback(7401)));
    WorkerCommand.checkBindAddress(NodeAddress.parse("203.0.113.78:7500"), remoteMasters);
    assertThatThrownBy(() -> WorkerCommand.checkBindAddress(wildcard, remoteMasters))
        .hasMessageContaining("--advertise");
  }
}
