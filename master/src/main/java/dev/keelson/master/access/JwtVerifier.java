package dev.keelson.master.access;

import com.google.common.base.Splitter;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.planner.access.Users;
import dev.keelson.protocol.client.UserIdentity;
import java.io.IOException;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the JWTs of one identity provider. Thread-safe; blocks while it fetches the keys. */
final class JwtVerifier {
  static final long MAX_CLOCK_SKEW_MILLIS =
      DefaultJWTClaimsVerifier.DEFAULT_MAX_CLOCK_SKEW_SECONDS * 1000L;

  private static final Logger logger = LoggerFactory.getLogger(JwtVerifier.class);
  private static final int FETCH_TIMEOUT_MILLIS = 3000;
  private static final int MAX_JWKS_BYTES = 1 << 20;

  /** Tokens with unknown key ids cause at most two fetches in this time. */
  private static final Duration FETCH_INTERVAL = Duration.ofSeconds(10);

  /** How long the last keys stay valid while the provider is unreachable. */
  private static final Duration MAX_OUTAGE_DURATION = Duration.ofHours(1);

  private final IdentityProvider provider;
  private final JWKSource<SecurityContext> keys;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  JwtVerifier(IdentityProvider provider) throws IOException {
    this.provider = provider;
    keys =
        JWKSourceBuilder.create(
                provider.jwksUri().toURL(),
                new DefaultResourceRetriever(
                    FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_JWKS_BYTES))
            .refreshAheadCache(false)
            .rateLimited(FETCH_INTERVAL.toMillis())
            .outageTolerant(MAX_OUTAGE_DURATION.toMillis())
            .build();
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(JWSAlgorithm.Family.SIGNATURE, keys));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
    // The library's default accepts any audience, and a token that never expires.
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(
            provider.audience(),
            new JWTClaimsSet.Builder().issuer(provider.issuer()).build(),
            Set.of("exp")));
  }

  /** Fetches the keys unless the cache has current ones. */
  void refreshKeys() {
    try {
      var _ = keys.get(new JWKSelector(new JWKMatcher.Builder().build()), null);
    } catch (KeySourceException e) {
      logFetchFailure(e);
    }
  }

  private static void logFetchFailure(KeySourceException failure) {
    if (!(failure instanceof RateLimitReachedException)) {
      logger.warn("Cannot fetch the identity provider's keys: {}", failure.getMessage());
    }
  }

  UserIdentity verifyToken(String token) {
    JWTClaimsSet claims;
    try {
      claims = processor.process(SignedJWT.parse(token), null);
    } catch (KeySourceException e) {
      logFetchFailure(e);
      throw new RequestRefusedException(
          Reason.IDENTITY_PROVIDER_UNAVAILABLE,
          "The key of the JWT is unknown, and cannot be fetched from the identity provider now");
    } catch (ParseException | BadJOSEException | JOSEException e) {
      throw createRefusal(String.valueOf(e.getMessage()));
    } catch (RuntimeException _) {
      // The library throws these for some headers that are no JSON object.
      throw createRefusal("It is malformed");
    }
    // The library takes a null value for a present claim.
    if (claims.getExpirationTime() == null) {
      throw createRefusal("Claim 'exp' is null; expected a time");
    }
    if (!(claims.getClaim(provider.userClaim()) instanceof String name)
        || !Users.isValidName(name)) {
      throw createRefusal(
          "Claim '%s' is missing or invalid; expected %s"
              .formatted(provider.userClaim(), Users.NAME_EXPECTATION));
    }
    UserIdentity.Builder result =
        UserIdentity.newBuilder().setName(name).addAllRoleNames(listRoleNames(claims));
    // A future issue time would supersede all correct tokens until that time.
    if (claims.getIssueTime() != null
        && claims.getIssueTime().getTime() <= System.currentTimeMillis() + MAX_CLOCK_SKEW_MILLIS
        && !provider.hasPartialRoles()) {
      result.setIssueTimeMillis(claims.getIssueTime().getTime());
    }
    return result.build();
  }

  private List<String> listRoleNames(JWTClaimsSet claims) {
    Object roles = claims.getClaim(provider.rolesClaim());
    if (roles == null) {
      roles = claims.getClaims();
      for (String key : Splitter.on('.').split(provider.rolesClaim())) {
        roles = roles instanceof Map<?, ?> object ? object.get(key) : null;
      }
    }
    Stream<?> elements = roles instanceof List<?> list ? list.stream() : Stream.ofNullable(roles);
    return elements
        .filter(String.class::isInstance)
        .map(String.class::cast)
        .filter(Users::isValidName)
        .sorted()
        .distinct()
        .toList();
  }

  private static RequestRefusedException createRefusal(String cause) {
    return new RequestRefusedException(Reason.UNAUTHENTICATED, "The JWT is refused: " + cause);
  }
}
