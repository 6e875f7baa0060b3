package dev.keelson.planner;

import java.util.Map;

/**
 * The client's settings, which apply to a whole script.
 *
 * @param options the client's {@code -D} arguments: job options and values of {@code ${key}}
 * @param baseDirectory the absolute path against which relative paths are resolved
 */
public record Session(Map<String, String> options, String baseDirectory) {
  public Session {
    options = Map.copyOf(options);
  }

  /** Omits the options, which may contain secrets. */
  @Override
  public String toString() {
    return "Session[baseDirectory=" + baseDirectory + "]";
  }
}
