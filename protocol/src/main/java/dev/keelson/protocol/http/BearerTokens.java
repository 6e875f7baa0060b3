package dev.keelson.protocol.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.protocol.transport.ClusterCredentials;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.Map;

/** Maps the {@code Authorization} header of a request to its role, in constant time. */
public final class BearerTokens {
  private final Map<Role, byte[]> headersByRole = new EnumMap<>(Role.class);

  public BearerTokens(ClusterCredentials credentials) {
    addToken(Role.OPERATOR, credentials.nodeToken());
    credentials.clientTokens().submitterToken().ifPresent(token -> addToken(Role.SUBMITTER, token));
    credentials.clientTokens().viewerToken().ifPresent(token -> addToken(Role.VIEWER, token));
  }

  private void addToken(Role role, String token) {
    if (token.isBlank()) {
      throw new IllegalArgumentException("the token of role %s is blank".formatted(role));
    }
    headersByRole.put(role, ("Bearer " + token).getBytes(UTF_8));
  }

  /** Returns {@link Role#ANONYMOUS} if the token is missing or is not one of the cluster's. */
  public Role getRole(ServerRequest request) {
    return getRole(request.findHeader("Authorization").orElse(""));
  }

  /** Like {@link #getRole(ServerRequest)}, for the value of an {@code Authorization} header. */
  public Role getRole(String authorization) {
    byte[] header = authorization.getBytes(UTF_8);
    Role role = Role.ANONYMOUS;
    for (Map.Entry<Role, byte[]> entry : headersByRole.entrySet()) {
      if (MessageDigest.isEqual(header, entry.getValue())) {
        role = entry.getKey();
      }
    }
    return role;
  }
}
