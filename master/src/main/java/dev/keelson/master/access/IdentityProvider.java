package dev.keelson.master.access;

import java.net.URI;

/**
 * The issuer of the JWTs that the masters accept.
 *
 * @param rolesClaim the name of a claim, or a path through nested claims with dots
 * @param hasPartialRoles a token may omit roles that its user has
 */
public record IdentityProvider(
    URI jwksUri,
    String issuer,
    String audience,
    String userClaim,
    String rolesClaim,
    boolean hasPartialRoles) {}
