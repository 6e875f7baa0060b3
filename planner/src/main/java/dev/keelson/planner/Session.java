package dev.keelson.planner;

import dev.keelson.planner.access.Users;
import dev.keelson.protocol.client.UserIdentity;
import java.util.Map;

/**
 * The client's settings, which apply to a whole script.
 *
 * @param options the client's {@code -D} arguments: job options and values of {@code ${key}}
 * @param baseDirectory the absolute path against which relative paths are resolved
 * @param user the submitter, whose grants the planner checks
 */
public record Session(Map<String, String> options, String baseDirectory, UserIdentity user) {
  public Session {
    options = Map.copyOf(options);
  }

  /** Creates the session of a shared token. */
  public Session(Map<String, String> options, String baseDirectory) {
    this(options, baseDirectory, Users.UNNAMED);
  }

  /** Omits the options, which may contain secrets. */
  @Override
  public String toString() {
    return "Session[baseDirectory=" + baseDirectory + "]";
  }
}
