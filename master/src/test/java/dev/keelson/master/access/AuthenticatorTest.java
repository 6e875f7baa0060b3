package dev.keelson.master.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.planner.access.Users;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.http.BearerTokens;
import dev.keelson.protocol.http.Role;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.testservices.JwtIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthenticatorTest {
  private static final JwtIssuer ISSUER = new JwtIssuer("first");
  private static final BearerTokens TOKENS =
      new BearerTokens(new ClusterCredentials("cluster", "node-token"));

  @TempDir Path directory;

  @BeforeEach
  void publishKey() throws IOException {
    Files.writeString(getJwksFile(), ISSUER.formatJwks());
  }

  private Path getJwksFile() {
    return directory.resolve("jwks.json");
  }

  private Authenticator createAuthenticator(String userClaim, String rolesClaim)
      throws IOException {
    return new Authenticator(
        TOKENS,
        Optional.of(
            new IdentityProvider(
                getJwksFile().toUri(),
                JwtIssuer.ISSUER,
                JwtIssuer.AUDIENCE,
                userClaim,
                rolesClaim,
                false)),
        _ -> {});
  }

  private static JWTClaimsSet.Builder createClaims() {
    return JwtIssuer.createClaims("ann", Users.OPERATOR_ROLE);
  }

  private static void assertRefusal(
      Authenticator authenticator, String token, Reason expectedReason) {
    assertThatThrownBy(
            () -> authenticator.authenticateCaller("Bearer " + token).checkRole(Role.VIEWER), token)
        .isInstanceOfSatisfying(
            RequestRefusedException.class,
            refusal -> assertThat(refusal.getReason()).isEqualTo(expectedReason))
        .hasMessageNotContaining(token);
  }

  @Test
  void refusesInvalidTokens() throws Exception {
    Authenticator authenticator = createAuthenticator("sub", "roles");
    assertThat(
            authenticator.authenticateCaller("Bearer " + ISSUER.signClaims(createClaims())).role())
        .isEqualTo(Role.OPERATOR);
    SignedJWT symmetricToken =
        new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), createClaims().build());
    symmetricToken.sign(new MACSigner(ISSUER.formatJwks()));
    String unsignedToken = new PlainJWT(createClaims().build()).serialize();

    Stream.concat(
            Stream.of(
                    createClaims().issuer("other"),
                    createClaims().issuer(null),
                    createClaims().audience("other"),
                    createClaims().claim("aud", null),
                    createClaims().expirationTime(null),
                    createClaims().expirationTime(null).serializeNullClaims(true),
                    createClaims().claim("exp", 1),
                    createClaims().claim("nbf", 1L << 40),
                    createClaims().subject(null),
                    createClaims().subject(""),
                    createClaims().subject("a\nb"))
                .map(ISSUER::signClaims),
            Stream.of(
                new JwtIssuer("first").signClaims(createClaims()),
                symmetricToken.serialize(),
                unsignedToken,
                unsignedToken + "AA",
                "a.b.c",
                "bnVsbA.bnVsbA.AA"))
        .forEach(token -> assertRefusal(authenticator, token, Reason.UNAUTHENTICATED));
  }

  @Test
  void refusesJwtWithoutAProvider() throws IOException {
    assertRefusal(
        new Authenticator(TOKENS, Optional.empty(), _ -> {}),
        ISSUER.signClaims(createClaims()),
        Reason.UNAUTHENTICATED);
  }

  private List<UserIdentity> listReportedTokens(
      boolean hasPartialRoles, JWTClaimsSet.Builder claims) throws IOException {
    List<UserIdentity> tokens = new ArrayList<>();
    IdentityProvider provider =
        new IdentityProvider(
            getJwksFile().toUri(),
            JwtIssuer.ISSUER,
            JwtIssuer.AUDIENCE,
            "sub",
            "roles",
            hasPartialRoles);
    var _ =
        new Authenticator(TOKENS, Optional.of(provider), tokens::add)
            .authenticateCaller("Bearer " + ISSUER.signClaims(claims));
    return tokens;
  }

  @Test
  void reportsIssueTimeUnlessTokensMayOmitRoles() throws IOException {
    JWTClaimsSet.Builder claims = createClaims().issueTime(Date.from(Instant.ofEpochSecond(5)));

    assertThat(listReportedTokens(false, claims).getFirst().getIssueTimeMillis()).isEqualTo(5000);
    assertThat(listReportedTokens(true, claims).getFirst().hasIssueTimeMillis()).isFalse();
  }

  @Test
  void reportsNoTokenWithoutAnIssueTime() throws IOException {
    assertThat(listReportedTokens(false, createClaims())).isEmpty();
  }

  @Test
  void reportsNoTokenWithAFutureIssueTime() throws IOException {
    Date issueTime = Date.from(Instant.now().plusSeconds(86_400));

    assertThat(listReportedTokens(false, createClaims().issueTime(issueTime))).isEmpty();
  }

  @Test
  void readsConfiguredClaims() throws IOException {
    String header =
        "Bearer "
            + ISSUER.signClaims(
                createClaims()
                    .claim("email", "ann@galvor")
                    .claim("realm", Map.of("groups", List.of("b", 7, "a")))
                    .claim("galvor.role", "c"));

    assertThat(createAuthenticator("email", "realm.groups").authenticateCaller(header).user())
        .isEqualTo(
            UserIdentity.newBuilder()
                .setName("ann@galvor")
                .addAllRoleNames(List.of("a", "b"))
                .build());
    assertThat(
            createAuthenticator("sub", "galvor.role")
                .authenticateCaller(header)
                .user()
                .getRoleNamesList())
        .containsExactly("c");
    assertThat(createAuthenticator("sub", "missing.roles").authenticateCaller(header).role())
        .isEqualTo(Role.ANONYMOUS);
  }

  @Test
  void acceptsSharedTokenWhileTheKeysAreUnavailable() throws IOException {
    Files.delete(getJwksFile());
    Authenticator authenticator = createAuthenticator("sub", "roles");

    assertRefusal(
        authenticator, ISSUER.signClaims(createClaims()), Reason.IDENTITY_PROVIDER_UNAVAILABLE);
    assertThat(authenticator.authenticateCaller("Bearer node-token"))
        .isEqualTo(new Caller(Role.OPERATOR, Users.UNNAMED));
  }

  @Test
  void followsKeyRotation() throws IOException {
    Authenticator authenticator = createAuthenticator("sub", "roles");
    for (JwtIssuer issuer : List.of(ISSUER, new JwtIssuer("second"))) {
      Files.writeString(getJwksFile(), issuer.formatJwks());
      assertThat(
              authenticator
                  .authenticateCaller("Bearer " + issuer.signClaims(createClaims()))
                  .role())
          .isEqualTo(Role.OPERATOR);
    }
  }
}
