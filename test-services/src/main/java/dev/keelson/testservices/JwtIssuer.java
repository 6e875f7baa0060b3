package dev.keelson.testservices;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;

/** Signs JWTs as an identity provider does, with a key of its own. */
public final class JwtIssuer {
  public static final String ISSUER = "test-issuer";
  public static final String AUDIENCE = "keelson";

  private final RSAKey key;

  public JwtIssuer(String keyId) {
    try {
      key = new RSAKeyGenerator(2048).keyID(keyId).generate();
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
  }

  public String formatJwks() {
    return new JWKSet(key.toPublicJWK()).toString();
  }

  /** Writes the public key to {@code directory}, and returns the master options that trust it. */
  public Map<String, String> createMasterOptions(Path directory) throws IOException {
    Path jwksFile = Files.writeString(directory.resolve("jwks.json"), formatJwks());
    return Map.of(
        "jwt.jwks-url",
        jwksFile.toUri().toString(),
        "jwt.issuer",
        ISSUER,
        "jwt.audience",
        AUDIENCE);
  }

  /** Returns claims that are valid for a day. */
  public static JWTClaimsSet.Builder createClaims(String userName, String... roleNames) {
    return new JWTClaimsSet.Builder()
        .issuer(ISSUER)
        .audience(AUDIENCE)
        .subject(userName)
        .claim("roles", List.of(roleNames))
        .expirationTime(Date.from(Instant.now().plus(Duration.ofDays(1))));
  }

  public String createToken(String userName, String... roleNames) {
    return signClaims(createClaims(userName, roleNames));
  }

  public String signClaims(JWTClaimsSet.Builder claims) {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256)
                .type(new JOSEObjectType("at+jwt"))
                .keyID(key.getKeyID())
                .build(),
            claims.build());
    try {
      token.sign(new RSASSASigner(key));
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
    return token.serialize();
  }
}
