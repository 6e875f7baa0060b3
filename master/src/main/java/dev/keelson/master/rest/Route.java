package dev.keelson.master.rest;

import dev.keelson.protocol.http.Role;
import dev.keelson.protocol.http.ServerResponse;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * One HTTP operation.
 *
 * @param pathTemplate a path in which at most one segment is {@code {id}}
 */
record Route(String method, String pathTemplate, Role requiredRole, Handler handler) {
  private static final String ID_SEGMENT = "{id}";

  /** Returns a {@link ServerResponse}, or a record that is sent as JSON. */
  interface Handler {
    Object handleRequest(Request request) throws IOException, InterruptedException;
  }

  /**
   * Returns the value of the id segment, or an empty string if there is none, when the route
   * matches.
   */
  Optional<String> matchRequest(String requestMethod, String path) {
    int idStart = pathTemplate.indexOf(ID_SEGMENT);
    if (!method.equals(requestMethod) || (idStart < 0 && !path.equals(pathTemplate))) {
      return Optional.empty();
    }
    List<String> templateSegments = List.of(pathTemplate.split("/", -1));
    List<String> segments = List.of(path.split("/", -1));
    if (segments.size() != templateSegments.size()) {
      return Optional.empty();
    }
    int idIndex = templateSegments.indexOf(ID_SEGMENT);
    for (int index = 0; index < segments.size(); index++) {
      if (index != idIndex && !segments.get(index).equals(templateSegments.get(index))) {
        return Optional.empty();
      }
    }
    return Optional.of(idIndex < 0 ? "" : segments.get(idIndex));
  }
}
