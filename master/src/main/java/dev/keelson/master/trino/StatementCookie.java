package dev.keelson.master.trino;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.keelson.protocol.http.ServerRequest;
import java.security.MessageDigest;

/**
 * Authenticates the later requests of a client that sends its token only with a POST. The value
 * depends only on the token, because the concurrent statements of a connection share its cookies.
 */
final class StatementCookie {

  private static final String PREFIX = "keelson-statement=";
  private static final int VALUE_LENGTH = 32;

  private StatementCookie() {}

  /** Sets the cookie in the response to {@code request}, and returns its value. */
  static String issueCookie(ServerRequest request, String token) {
    String value =
        Hashing.sha256().hashString(PREFIX + token, UTF_8).toString().substring(0, VALUE_LENGTH);
    request.setResponseHeader(
        "Set-Cookie", "%s%s; Path=%s; HttpOnly".formatted(PREFIX, value, StatementService.PATH));
    return value;
  }

  static boolean hasCookie(ServerRequest request, String value) {
    byte[] expected = (PREFIX + value).getBytes(UTF_8);
    return Splitter.on(';')
        .trimResults()
        .splitToStream(String.join(";", request.listHeaders("Cookie")))
        .anyMatch(cookie -> MessageDigest.isEqual(expected, cookie.getBytes(UTF_8)));
  }
}
