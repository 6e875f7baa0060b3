package dev.keelson.master.access;

import dev.keelson.planner.access.Users;
import dev.keelson.protocol.http.BearerTokens;
import dev.keelson.protocol.http.Role;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Identifies a request's sender by a shared token or a JWT. Thread-safe; may block. */
public final class Authenticator {
  private static final Pattern JWT_HEADER =
      Pattern.compile("Bearer ([\\w-]++\\.[\\w-]++\\.[\\w-]++)");

  private final BearerTokens tokens;
  private final @Nullable JwtVerifier verifier;

  public Authenticator(BearerTokens tokens, Optional<IdentityProvider> provider)
      throws IOException {
    this.tokens = tokens;
    this.verifier = provider.isPresent() ? new JwtVerifier(provider.get()) : null;
  }

  /** Takes the value of an {@code Authorization} header. Throws if it has an invalid JWT. */
  public Caller authenticateCaller(String authorization) {
    Role role = tokens.getRole(authorization);
    if (role == Role.ANONYMOUS && verifier != null) {
      Matcher jwt = JWT_HEADER.matcher(authorization);
      if (jwt.matches()) {
        return Caller.createForUser(verifier.verifyToken(jwt.group(1)));
      }
    }
    return new Caller(role, Users.UNNAMED);
  }
}
