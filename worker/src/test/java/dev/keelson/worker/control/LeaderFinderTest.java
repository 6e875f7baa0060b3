package dev.keelson.worker.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.transport.NodeAddress;
import io.netty.handler.codec.DecoderException;
import java.net.ConnectException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class LeaderFinderTest {
  @Test
  void describesATlsErrorButNotAMasterThatIsDown() {
    NodeAddress address = NodeAddress.createLoopback(1);

    assertThat(
            LeaderFinder.describeRefusal(
                address, new DecoderException(new SSLHandshakeException("unknown authority"))))
        .contains("TLS", address.toString(), "unknown authority");
    assertThat(LeaderFinder.describeRefusal(address, new ConnectException())).isNull();
  }
}
