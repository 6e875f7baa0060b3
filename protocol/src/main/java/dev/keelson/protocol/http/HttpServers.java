package dev.keelson.protocol.http;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.TlsFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** Creates the JDK's HTTP server with the settings that all nodes use. */
public final class HttpServers {
  private static final int ACCEPT_BACKLOG = 1024;

  static {
    // The JDK reads these once per process. Without TCP_NODELAY each response takes 40 ms.
    Map.of(
            "sun.net.httpserver.nodelay", "true",
            "sun.net.httpserver.maxReqTime", "60",
            "jdk.httpserver.maxConnections", "2000")
        .forEach(System.getProperties()::putIfAbsent);
  }

  private HttpServers() {}

  /**
   * Returns a bound server that is not yet started. It uses HTTPS if {@code tlsFiles} is present.
   */
  public static HttpServer createServer(NodeAddress bindAddress, Optional<TlsFiles> tlsFiles)
      throws IOException {
    try {
      if (tlsFiles.isEmpty()) {
        return HttpServer.create(bindAddress.toSocketAddress(), ACCEPT_BACKLOG);
      }
      JdkSslContext tls = (JdkSslContext) tlsFiles.get().createServerContext(ClientAuth.NONE);
      HttpsServer server = HttpsServer.create(bindAddress.toSocketAddress(), ACCEPT_BACKLOG);
      server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
      return server;
    } catch (IOException e) {
      throw new IOException("cannot listen on %s: %s".formatted(bindAddress, e.getMessage()), e);
    }
  }
}
