package dev.keelson.master.access;

import dev.keelson.planner.access.Users;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.http.BearerTokens;
import dev.keelson.protocol.http.Role;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Identifies a request's sender by a shared token or a JWT. Thread-safe; may block. */
public final class Authenticator {
  private static final Pattern JWT_HEADER =
      Pattern.compile("Bearer ([\\w-]++\\.[\\w-]++\\.[\\w-]++)");

  private static final long KEY_REFRESH_SECONDS = 30;

  private final BearerTokens tokens;
  private final Consumer<UserIdentity> tokenListener;
  private final boolean hasPartialRoles;
  private final @Nullable JwtVerifier verifier;

  /**
   * {@code tokenListener} gets each valid JWT with an issue time, whether or not its roles allow
   * the request. If the provider has partial roles, it gets each valid JWT without its issue time.
   */
  public Authenticator(
      BearerTokens tokens,
      Optional<IdentityProvider> provider,
      Consumer<UserIdentity> tokenListener)
      throws IOException {
    this.tokenListener = tokenListener;
    this.tokens = tokens;
    this.hasPartialRoles = provider.filter(IdentityProvider::hasPartialRoles).isPresent();
    this.verifier = provider.isPresent() ? new JwtVerifier(provider.get()) : null;
  }

  /** Takes the value of an {@code Authorization} header. Throws if it has an invalid JWT. */
  public Caller authenticateCaller(String authorization) {
    Role role = tokens.getRole(authorization);
    if (role == Role.ANONYMOUS && verifier != null) {
      Matcher jwt = JWT_HEADER.matcher(authorization);
      if (jwt.matches()) {
        UserIdentity user = verifier.verifyToken(jwt.group(1));
        if (user.hasIssueTimeMillis() || hasPartialRoles) {
          tokenListener.accept(user);
        }
        return Caller.createForUser(user);
      }
    }
    return new Caller(role, Users.UNNAMED);
  }

  /**
   * Fetches the identity provider's keys now, and keeps them current until the result is closed, so
   * that a master which has not received a JWT also has them during an outage.
   */
  public AutoCloseable startKeyRefresh() {
    if (verifier == null) {
      return () -> {};
    }
    verifier.refreshKeys();
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("jwt-keys").daemon().factory());
    var _ =
        executor.scheduleWithFixedDelay(
            verifier::refreshKeys, KEY_REFRESH_SECONDS, KEY_REFRESH_SECONDS, TimeUnit.SECONDS);
    return executor::shutdownNow;
  }
}
