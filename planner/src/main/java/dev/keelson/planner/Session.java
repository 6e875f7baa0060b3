package dev.keelson.planner;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.access.Users;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.spi.Connectors;
import java.nio.file.Path;
import java.util.Map;

/**
 * The client's settings, which apply to a whole script.
 *
 * @param options the client's {@code -D} arguments: job options and values of {@code ${key}}
 * @param baseDirectory the absolute path against which relative paths are resolved; empty if the
 *     client has none, as the web UI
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

  /**
   * Returns the directory against which {@code location} is resolved, or throws if it lacks one.
   */
  public Path getBaseDirectory(String location) {
    if (baseDirectory.isEmpty() && Connectors.isRelativePath(location)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Path '%s' is relative, but the client has no working directory; expected an absolute path or a URI, or a request with baseDirectory"
              .formatted(location));
    }
    return Path.of(baseDirectory);
  }

  /** Omits the options, which may contain secrets. */
  @Override
  public String toString() {
    return "Session[baseDirectory=" + baseDirectory + "]";
  }
}
