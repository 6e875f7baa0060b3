package dev.keelson.master.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.master.access.Authenticator;
import dev.keelson.master.access.Caller;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.trino.StatementService;
import dev.keelson.planner.dialect.TrinoSession;
import dev.keelson.protocol.http.Role;
import dev.keelson.protocol.http.ServerRequest;
import dev.keelson.protocol.http.ServerResponse;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Base64;
import java.util.List;

/** The operations of Trino's client protocol, which every master serves. */
record TrinoRoutes(StatementService statements, Authenticator authenticator) {
  private static final String BASIC_PREFIX = "Basic ";

  private record NodeVersion(String version) {}

  private record ServerInfo(
      NodeVersion nodeVersion, String environment, boolean coordinator, boolean starting) {}

  /** The handlers check the role, because the token need not be in the usual header. */
  List<Route> listRoutes() {
    String nextPath = StatementService.PATH + "/{id}";
    return List.of(
        new Route("POST", StatementService.PATH, Role.ANONYMOUS, this::storeStatement),
        new Route("GET", nextPath, Role.ANONYMOUS, this::continueStatement),
        new Route("DELETE", nextPath, Role.ANONYMOUS, this::continueStatement),
        new Route("GET", StatementService.PATH, Role.ANONYMOUS, this::validateConnection),
        new Route(
            "GET",
            "/v1/info",
            Role.ANONYMOUS,
            _ -> new ServerInfo(new NodeVersion(TrinoSession.VERSION), "keelson", true, false)));
  }

  private ServerResponse storeStatement(Request request) throws IOException {
    Caller caller = checkToken(request.http());
    return statements.storeStatement(request.http(), caller.user(), request.readBytes());
  }

  private ServerResponse continueStatement(Request request) throws InterruptedException {
    return statements.continueStatement(
        request.http(), request.id(), () -> checkToken(request.http()));
  }

  /** The JDBC driver does not send its extra credentials with this request. */
  private ServerResponse validateConnection(Request request) {
    if (request.http().findHeader("Authorization").isPresent()) {
      var _ = checkToken(request.http());
    }
    return ServerResponse.createText(HttpURLConnection.HTTP_OK, "");
  }

  private Caller checkToken(ServerRequest request) {
    try {
      Caller caller = authenticator.authenticateCaller(getAuthorization(request));
      caller.checkRole(Role.SUBMITTER);
      return caller;
    } catch (RequestRefusedException e) {
      if (e.getReason() == RequestRefusedException.Reason.UNAUTHENTICATED) {
        request.setResponseHeader("WWW-Authenticate", "Bearer realm=\"Keelson\"");
      }
      throw e;
    }
  }

  /** A token may also be the password, or the extra credential {@code token}. */
  private static String getAuthorization(ServerRequest request) {
    String header = request.findHeader("Authorization").orElse(null);
    if (header == null) {
      return StatementService.findExtraToken(request).map("Bearer "::concat).orElse("");
    }
    if (!header.startsWith(BASIC_PREFIX)) {
      return header;
    }
    try {
      String credentials =
          new String(Base64.getDecoder().decode(header.substring(BASIC_PREFIX.length())), UTF_8);
      return "Bearer " + credentials.substring(credentials.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      return "";
    }
  }
}
