package dev.keelson.spi;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Map;
import java.util.TreeMap;

/**
 * The logins that a server has accepted from this process. A later refusal of one is an outage:
 * managed services refuse single logins under load, and a lock of an account may be lifted. The
 * refusal of any other login is a configuration error. Thread-safe.
 */
public final class AcceptedLogins {
  private static final int MAX_LOGIN_COUNT = 10_000;

  /** Holds digests, so that no password outlives its jobs. */
  private static final Cache<HashCode, Boolean> DIGESTS =
      CacheBuilder.newBuilder().maximumSize(MAX_LOGIN_COUNT).build();

  private AcceptedLogins() {}

  /** {@code settings} has the server's address and the credentials. */
  public static void addLogin(Map<String, String> settings) {
    DIGESTS.put(computeDigest(settings), true);
  }

  public static boolean containsLogin(Map<String, String> settings) {
    return DIGESTS.getIfPresent(computeDigest(settings)) != null;
  }

  private static HashCode computeDigest(Map<String, String> settings) {
    Hasher hasher = Hashing.sha256().newHasher();
    new TreeMap<>(settings)
        .forEach(
            (key, value) ->
                hasher.putUnencodedChars(key).putInt(value.length()).putUnencodedChars(value));
    return hasher.hash();
  }
}
