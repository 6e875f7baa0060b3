package dev.keelson.master.rest;

import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.protocol.http.Role;
import java.util.Locale;

/** Refuses a request whose token does not allow its operation. */
final class Authorizer {
  private Authorizer() {}

  static void checkRole(Role role, Role requiredRole) {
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
