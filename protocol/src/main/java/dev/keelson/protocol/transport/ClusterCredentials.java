package dev.keelson.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * What a node needs to join a cluster.
 *
 * @param clusterId the scope in which epochs compare; equal on all nodes
 * @param nodeToken the secret shared by all nodes; it is never sent or logged
 * @param tlsFiles present if connections use TLS
 */
public record ClusterCredentials(
    String clusterId, String nodeToken, Optional<TlsFiles> tlsFiles, ClientTokens clientTokens) {
  /**
   * The bearer tokens that HTTP servers accept besides the node token, which allows everything.
   *
   * @param submitterToken allows submitting, cancelling and stopping jobs, and reading results
   * @param viewerToken allows reading status and metrics only
   */
  public record ClientTokens(Optional<String> submitterToken, Optional<String> viewerToken) {
    public static final ClientTokens NONE = new ClientTokens(Optional.empty(), Optional.empty());

    @Override
    public String toString() {
      return "ClientTokens";
    }
  }

  private static final String MAC_ALGORITHM = "HmacSHA256";

  public ClusterCredentials {
    if (clusterId.isBlank() || nodeToken.isBlank()) {
      throw new IllegalArgumentException("clusterId and nodeToken must not be blank");
    }
  }

  /** Creates credentials without TLS and client tokens. */
  public ClusterCredentials(String clusterId, String nodeToken) {
    this(clusterId, nodeToken, Optional.empty(), ClientTokens.NONE);
  }

  /**
   * Computes the HMAC of {@code purpose} and the length-prefixed {@code fields} under the token.
   */
  public byte[] computeProof(String purpose, byte[]... fields) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(nodeToken.getBytes(UTF_8), MAC_ALGORITHM));
      addField(mac, purpose.getBytes(UTF_8));
      for (byte[] field : fields) {
        addField(mac, field);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not provide " + MAC_ALGORITHM, e);
    }
  }

  private static void addField(Mac mac, byte[] field) {
    mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(field.length).array());
    mac.update(field);
  }

  @Override
  public String toString() {
    return "ClusterCredentials[clusterId=%s, tlsFiles=%s]".formatted(clusterId, tlsFiles);
  }
}
