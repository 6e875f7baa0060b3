package dev.keelson.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.systemtests.harness.StorageProxy;
import dev.keelson.systemtests.harness.StorageProxy.Phase;
import dev.keelson.testservices.MinioServer;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;

class StorageProxyTest {
  @Test
  void deliversAHeldDeletionAfterItsClientHasDisconnected() throws Exception {
    try (MinioServer minio = MinioServer.start();
        StorageProxy proxy = new StorageProxy(minio)) {
      StorageProxy.Breakpoint deletion = proxy.addBreakpoint("DELETE", "key", Phase.BEFORE_WRITE);
      URI endpoint = URI.create(proxy.getClientEnvironment().get("AWS_ENDPOINT_URL"));
      try (Socket client = new Socket(endpoint.getHost(), endpoint.getPort())) {
        client
            .getOutputStream()
            .write(
                "DELETE /%s/key HTTP/1.1\r\nHost: localhost\r\n\r\n"
                    .formatted(MinioServer.BUCKET)
                    .getBytes(UTF_8));
        deletion.waitUntilReached();
      }

      assertThat(deletion.forwardRequest()).contains("403");
    }
  }
}
