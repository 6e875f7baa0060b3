package dev.keelson.master.rest;

import static java.net.HttpURLConnection.HTTP_OK;

import com.google.common.net.UrlEscapers;
import com.google.protobuf.UnsafeByteOperations;
import dev.keelson.api.client.ApiError;
import dev.keelson.api.client.ApiJson;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.access.Authenticator;
import dev.keelson.master.access.Caller;
import dev.keelson.master.configuration.MasterConfiguration;
import dev.keelson.master.leader.LeadershipManager;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.raft.RaftMember;
import dev.keelson.master.raft.ReplicatedLog;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.master.trino.LeaderProxy;
import dev.keelson.master.trino.StatementService;
import dev.keelson.protocol.http.HttpServer;
import dev.keelson.protocol.http.Role;
import dev.keelson.protocol.http.ServerRequest;
import dev.keelson.protocol.http.ServerResponse;
import dev.keelson.protocol.transport.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the REST API, the web UI, metrics and health checks, with one thread per request. */
public final class RestServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RestServer.class);
  private static final int UNPROCESSABLE_STATUS = 422;
  private static final int INTERNAL_ERROR_STATUS = 500;

  /** Half of the time that a client has to send its request. */
  private static final Duration REQUEST_MEMORY_TIMEOUT = Duration.ofSeconds(30);

  private final MasterGroup masters;
  private final Authenticator authenticator;
  private final LeaderProxy proxy;
  private final StatementService statements;
  private final List<Route> routes;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("rest-", 0).daemon().factory());
  private final RequestMemory requestMemory =
      new RequestMemory(Runtime.getRuntime().maxMemory(), REQUEST_MEMORY_TIMEOUT);
  private final HttpServer server;
  private final String advertisedUrl;

  public RestServer(
      MasterConfiguration configuration,
      ReplicatedLog log,
      ReplicatedState state,
      LeadershipManager leadership,
      Authenticator authenticator,
      StatementService.Settings statementSettings)
      throws IOException {
    masters =
        new MasterGroup(
            configuration.credentials().clusterId(),
            configuration.nodeId(),
            log,
            state,
            leadership);
    this.authenticator = authenticator;
    proxy = new LeaderProxy(masters, configuration.credentials().tlsFiles());
    statements = new StatementService(masters, state, proxy, statementSettings);
    routes = listRoutes();
    server =
        new HttpServer(
            configuration.restBindAddress(),
            configuration.credentials().tlsFiles(),
            request -> CompletableFuture.supplyAsync(() -> handleRequest(request), threads));
    advertisedUrl =
        (configuration.credentials().tlsFiles().isPresent() ? "https://" : "http://")
            + new NodeAddress(getAdvertisedHost(configuration), getPort());
    log.announceRestUrl(advertisedUrl);
  }

  private List<Route> listRoutes() {
    return Stream.of(
            new ApiRoutes(masters)
                .listRoutes().stream()
                    .map(new BrowserRoutes(masters, proxy)::addForwarding)
                    .toList(),
            new TrinoRoutes(statements, authenticator).listRoutes(),
            new MonitoringRoutes(masters).listRoutes(),
            StaticFiles.listRoutes())
        .flatMap(List::stream)
        .toList();
  }

  private String getAdvertisedHost(MasterConfiguration configuration) {
    if (!server.getAddress().getAddress().isAnyLocalAddress()) {
      return configuration.restBindAddress().host();
    }
    RaftMember self =
        configuration.masters().stream()
            .filter(master -> master.nodeId().equals(configuration.nodeId()))
            .findFirst()
            .orElseThrow();
    return self.address().host();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  public String getAdvertisedUrl() {
    return advertisedUrl;
  }

  private ServerResponse handleRequest(ServerRequest request) {
    try {
      return dispatchRequest(request);
    } catch (IOException | InterruptedException e) {
      // The connection or the server is closing, so nobody would read a response.
      throw new CompletionException(e);
    } catch (RuntimeException | Error e) {
      return createErrorResponse(request, e);
    }
  }

  private ServerResponse dispatchRequest(ServerRequest request)
      throws IOException, InterruptedException {
    if (BrowserRoutes.allowOtherOrigins(request)) {
      return ServerResponse.createText(HTTP_OK, "");
    }
    for (Route route : routes) {
      Optional<String> id = route.matchRequest(request.getMethod(), request.getPath());
      if (id.isPresent()) {
        Caller caller =
            route.requiredRole() == Role.ANONYMOUS
                ? Caller.ANONYMOUS
                : authenticator.authenticateCaller(request.findHeader("Authorization").orElse(""));
        caller.checkRole(route.requiredRole());
        Object result;
        try (RequestMemory.Reservation memory = requestMemory.createReservation()) {
          result = route.handler().handleRequest(new Request(request, caller, id.get(), memory));
        }
        return result instanceof ServerResponse response
            ? response
            : createJsonResponse(HTTP_OK, result);
      }
    }
    throw new RequestRefusedException(
        Reason.NOT_FOUND, "No such operation; see /api/v1/openapi.yaml");
  }

  private static ServerResponse createJsonResponse(int status, Object value) {
    return new ServerResponse(
        status, "application/json", UnsafeByteOperations.unsafeWrap(ApiJson.encode(value)));
  }

  private ServerResponse createErrorResponse(ServerRequest request, Throwable error) {
    return switch (error) {
      case RequestRefusedException refusal ->
          createJsonResponse(
              refusal.getReason().getHttpStatus(),
              new ApiError(
                  refusal.getReason().name(),
                  refusal.getMessage(),
                  refusal.getReason() == Reason.NOT_LEADER
                      ? masters.findLeaderUrl().orElse(null)
                      : null));
      case LeadershipLostException lost when request.getMethod().equals("GET") ->
          createJsonResponse(
              ApiError.NO_QUORUM_STATUS,
              new ApiError(Reason.NO_QUORUM.name(), String.valueOf(lost.getMessage())));
      case LeadershipLostException lost ->
          createJsonResponse(
              ApiError.OUTCOME_UNKNOWN_STATUS,
              new ApiError("OUTCOME_UNKNOWN", String.valueOf(lost.getMessage())));
      // A sink that has seen a later epoch: this leader is deposed and has logged nothing.
      case KeelsonException stale when stale.getErrorCode() == ErrorCode.STALE_EPOCH ->
          createJsonResponse(
              ApiError.NO_QUORUM_STATUS,
              new ApiError(stale.getErrorCode().name(), stale.getMessage()));
      case KeelsonException known ->
          createJsonResponse(
              getStatus(known), new ApiError(known.getErrorCode().name(), known.getMessage()));
      default -> {
        logger.error(
            "{} {} failed",
            request.getMethod(),
            UrlEscapers.urlFragmentEscaper().escape(request.getPath()),
            error);
        yield createJsonResponse(
            INTERNAL_ERROR_STATUS, new ApiError(ErrorCode.INTERNAL_ERROR.name(), error.toString()));
      }
    };
  }

  private static int getStatus(KeelsonException error) {
    return switch (error.getErrorCode().getCategory()) {
      case REQUEST -> ApiError.INVALID_REQUEST_STATUS;
      case DATA, RESOURCE, EXTERNAL -> UNPROCESSABLE_STATUS;
      case INTERNAL -> INTERNAL_ERROR_STATUS;
    };
  }

  @Override
  public void close() {
    server.close();
    threads.shutdownNow();
    statements.close();
    proxy.close();
  }
}
