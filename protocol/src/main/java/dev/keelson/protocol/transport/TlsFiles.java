package dev.keelson.protocol.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/**
 * The PEM files of a node: its certificate, its unencrypted PKCS #8 key, and the certificate of the
 * cluster's private certificate authority.
 */
public record TlsFiles(Path certificateFile, Path privateKeyFile, Path authorityCertificateFile) {
  /**
   * Returns the files {@code node.crt}, {@code node.key} and {@code ca.crt} in {@code directory}.
   */
  public static TlsFiles resolveIn(Path directory) {
    return new TlsFiles(
        directory.resolve("node.crt"), directory.resolve("node.key"), directory.resolve("ca.crt"));
  }

  /** Creates a server context. Node ports require a client certificate; the REST port does not. */
  public SslContext createServerContext(ClientAuth clientAuthentication) {
    try {
      return SslContextBuilder.forServer(certificateFile.toFile(), privateKeyFile.toFile())
          .trustManager(authorityCertificateFile.toFile())
          .clientAuth(clientAuthentication)
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw createLoadError(e);
    }
  }

  /**
   * Creates a context for connections between nodes. It does not verify host names: the authority
   * signs only this cluster's certificates, and the handshake also proves the node token.
   */
  SslContext createClientContext() {
    try {
      return SslContextBuilder.forClient()
          .keyManager(certificateFile.toFile(), privateKeyFile.toFile())
          .trustManager(authorityCertificateFile.toFile())
          .endpointIdentificationAlgorithm(null)
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw createLoadError(e);
    }
  }

  private IllegalArgumentException createLoadError(Exception cause) {
    return new IllegalArgumentException(
        "cannot load the TLS files %s, %s and %s: %s"
            .formatted(
                certificateFile, privateKeyFile, authorityCertificateFile, cause.getMessage()),
        cause);
  }
}
