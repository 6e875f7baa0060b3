package dev.keelson.planner;

import java.util.Map;

/**
 * A script as a client submits it.
 *
 * @param jobId names the directory in storage to which the script's JARs are copied
 * @param definitions the client's {@code -D} arguments: job options and values of {@code ${key}}
 * @param baseDirectory the absolute path against which relative paths are resolved
 */
public record ScriptRequest(
    String jobId,
    String script,
    Map<String, String> definitions,
    String baseDirectory,
    long submissionTimeMicros) {
  public ScriptRequest {
    definitions = Map.copyOf(definitions);
  }

  /** Omits the script and the definitions, which may contain secrets. */
  @Override
  public String toString() {
    return "ScriptRequest[baseDirectory=" + baseDirectory + "]";
  }
}
