package dev.keelson.master.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.master.MasterConfiguration.ClientTokens;
import dev.keelson.master.leader.RequestRefusedException;
import dev.keelson.master.leader.RequestRefusedException.Reason;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the bearer token of a request, in constant time. */
final class Authorizer {
  private final Map<Role, byte[]> headersByRole = new EnumMap<>(Role.class);

  Authorizer(String nodeToken, ClientTokens clientTokens) {
    addToken(Role.OPERATOR, nodeToken);
    clientTokens.submitterToken().ifPresent(token -> addToken(Role.SUBMITTER, token));
    clientTokens.viewerToken().ifPresent(token -> addToken(Role.VIEWER, token));
  }

  private void addToken(Role role, String token) {
    if (token.isBlank()) {
      throw new IllegalArgumentException("the token of role %s is blank".formatted(role));
    }
    headersByRole.put(role, ("Bearer " + token).getBytes(UTF_8));
  }

  void checkRole(@Nullable String authorizationHeader, Role requiredRole) {
    byte[] header = authorizationHeader == null ? new byte[0] : authorizationHeader.getBytes(UTF_8);
    Role role = Role.ANONYMOUS;
    for (Map.Entry<Role, byte[]> entry : headersByRole.entrySet()) {
      if (MessageDigest.isEqual(header, entry.getValue())) {
        role = entry.getKey();
      }
    }
    if (role.compareTo(requiredRole) >= 0) {
      return;
    }
    if (role == Role.ANONYMOUS) {
      throw new RequestRefusedException(
          Reason.UNAUTHENTICATED, "The token is missing or is not one of this cluster's");
    }
    throw new RequestRefusedException(
        Reason.FORBIDDEN,
        "This request needs the %s token; the %s token does not allow it"
            .formatted(getTokenName(requiredRole), getTokenName(role)));
  }

  private static String getTokenName(Role role) {
    return role == Role.OPERATOR ? "node" : role.name().toLowerCase(Locale.ROOT);
  }
}
