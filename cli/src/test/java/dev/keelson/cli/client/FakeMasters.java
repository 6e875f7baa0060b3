package dev.keelson.cli.client;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.TlsFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.util.Optional;

/** Creates HTTP servers whose responses a test defines. */
final class FakeMasters {
  private FakeMasters() {}

  /** Returns a bound server that is not yet started. */
  static HttpServer createServer(NodeAddress address, Optional<TlsFiles> tlsFiles)
      throws IOException {
    if (tlsFiles.isEmpty()) {
      return HttpServer.create(address.toSocketAddress(), 0);
    }
    JdkSslContext tls = (JdkSslContext) tlsFiles.get().createServerContext(ClientAuth.NONE);
    HttpsServer server = HttpsServer.create(address.toSocketAddress(), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
    return server;
  }
}
