package dev.keelson.master.trino;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.base.Utf8;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.access.Caller;
import dev.keelson.master.leader.Leader;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.client.StatementTicket;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.http.ServerRequest;
import dev.keelson.protocol.http.ServerResponse;
import dev.keelson.protocol.transport.TlsFiles;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves Trino's client protocol on one master; see journal/trino-protocol.md. A POST runs nothing,
 * because clients repeat it. Thread-safe; blocks.
 */
public final class StatementService implements AutoCloseable {
  public static final String PATH = "/v1/statement";

  private static final Logger logger = LoggerFactory.getLogger(StatementService.class);

  /** Below the clients' timeout of 30 s. They repeat a request that gets a 503. */
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(25);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);
  private static final int EXPIRY_PASSES_PER_STORAGE_SWEEP = 600;
  private static final Pattern BASE_URL = Pattern.compile("https?://[\\w.:\\[\\]-]{1,300}");

  private final LeaderLocator locator;
  private final ReplicatedState state;
  private final TicketStore tickets;
  private final AbandonedStatements abandoned;
  private final StatementRunner runner;
  private final LeaderProxy proxy;
  private final String scheme;
  private final Thread expiryThread;

  /** A running statement is cancelled after {@code abandonTimeout} without a request. */
  public record Settings(
      TicketStore tickets, Duration abandonTimeout, Optional<TlsFiles> tlsFiles) {}

  public StatementService(
      LeaderLocator locator, ReplicatedState state, LeaderProxy proxy, Settings settings) {
    this.locator = locator;
    this.state = state;
    this.tickets = settings.tickets();
    this.abandoned = new AbandonedStatements(settings.abandonTimeout(), System::nanoTime);
    this.runner = new StatementRunner(tickets, state, abandoned);
    this.proxy = proxy;
    this.scheme = settings.tlsFiles().isPresent() ? "https" : "http";
    this.expiryThread =
        Thread.ofPlatform().name("statement-expiry").daemon().start(this::expireStatements);
  }

  /** Returns the token of a client that cannot send an {@code Authorization} header. */
  public static Optional<String> findExtraToken(ServerRequest request) {
    return Optional.ofNullable(ClientSession.parsePairs(request, "Extra-Credential").get("token"));
  }

  /** Answers an authorized POST. */
  public ServerResponse storeStatement(ServerRequest request, UserIdentity user, byte[] body)
      throws IOException {
    String queryId = UUID.randomUUID().toString().replace("-", "");
    String baseUrl = getBaseUrl(request);
    ClientSession session = ClientSession.parseHeaders(request, user.getName());
    QueryResponse response = new QueryResponse(queryId, baseUrl);
    try {
      JobStatements statements = new JobStatements(session);
      JobStatements.Unwrapped statement = statements.unwrapStatement(decodeBody(body));
      if (!statement.usingClause().isEmpty()
          || !new SessionStatements(session, new StatementHead(statement.sql()), response)
              .tryAnswer()) {
        StatementTicket.Builder ticket =
            StatementTicket.newBuilder()
                .setQueryId(queryId)
                .setUserName(user.getName())
                .setIssueTimeMillis(System.currentTimeMillis())
                .setNeedsToken(request.findHeader("Authorization").isPresent())
                .setGeneration(state.getRequests().getGeneration());

        if (!ticket.getNeedsToken()) {
          findExtraToken(request)
              .ifPresent(token -> ticket.setCookie(StatementCookie.issueCookie(request, token)));
        }
        statements.describeStatement(statement, ticket);
        ticket.getStatementBuilder().setUser(user);
        response.setUnfinished("QUEUED", tickets.createPath(ticket.build()));
      }
    } catch (KeelsonException e) {
      if (e.getErrorCode() == ErrorCode.SERVICE_UNAVAILABLE) {
        throw new RequestRefusedException(Reason.NO_QUORUM, e.getMessage());
      }
      response = new QueryResponse(queryId, baseUrl).setError(ClientError.convertException(e));
    }
    return response.buildResponse(request);
  }

  private static String decodeBody(byte[] body) {
    if (!Utf8.isWellFormed(body)) {
      throw new KeelsonException(ErrorCode.SYNTAX_ERROR, "The statement is not valid UTF-8");
    }
    return new String(body, UTF_8);
  }

  /**
   * Answers the GET or the DELETE of a {@code nextUri}, and holds it through an election.
   *
   * @param tokenCheck throws unless the request has a valid token
   */
  public ServerResponse continueStatement(
      ServerRequest request, String ticketText, Supplier<Caller> tokenCheck)
      throws InterruptedException {
    StatementTicket ticket = tickets.readTicket(ticketText);
    checkCredentials(request, ticket, tokenCheck);
    String baseUrl = getBaseUrl(request);
    boolean isForwarded = request.findHeader(LeaderProxy.BASE_URL_HEADER).isPresent();
    Stopwatch holdTime = Stopwatch.createStarted();
    BooleanSupplier isOverdue = () -> holdTime.elapsed().compareTo(HOLD_TIMEOUT) > 0;
    while (true) {
      String cause = "The masters have no leader";
      try {
        if (locator.findLocalLeader().orElse(null) instanceof Leader leader) {

          checkCredentials(request, ticket, tokenCheck);
          return serveRequest(leader, ticket, request, baseUrl);
        }
        if (!isForwarded && locator.findLeaderUrl().orElse(null) instanceof String leaderUrl) {
          return proxy.forwardRequest(
              leaderUrl, request, new byte[0], selectForwardedHeaders(request, baseUrl), isOverdue);
        }
      } catch (IOException | LeadershipLostException e) {
        cause = String.valueOf(e.getMessage());
      } catch (RequestRefusedException e) {
        if (!StatementStarter.isTransient(e)) {
          throw e;
        }
        cause = e.getMessage();
      }
      if (isForwarded || isOverdue.getAsBoolean()) {
        throw new RequestRefusedException(Reason.NO_QUORUM, cause);
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void checkCredentials(
      ServerRequest request, StatementTicket ticket, Supplier<Caller> tokenCheck) {
    boolean lacksCookie =
        !ticket.getCookie().isEmpty() && !StatementCookie.hasCookie(request, ticket.getCookie());
    if (ticket.getNeedsToken() || lacksCookie) {
      tokenCheck.get().checkOwnership(ticket.getUserName());
    }
  }

  /** The leader checks the credentials again. */
  private static Map<String, String> selectForwardedHeaders(ServerRequest request, String baseUrl) {
    Map<String, String> headers = new HashMap<>(Map.of(LeaderProxy.BASE_URL_HEADER, baseUrl));
    headers.put("Cookie", String.join(";", request.listHeaders("Cookie")));
    findExtraToken(request)
        .ifPresent(
            token ->
                headers.put(
                    ClientSession.HEADER_PREFIX + "Extra-Credential",
                    ClientSession.formatPair("token", token)));
    return headers;
  }

  private ServerResponse serveRequest(
      Leader leader, StatementTicket ticket, ServerRequest request, String baseUrl)
      throws IOException, InterruptedException {
    if (state
        .getJobs()
        .findJobByRequestId(StatementStarter.REQUEST_ID_PREFIX + ticket.getQueryId())
        .filter(JobRecords::isFinishedQuery)
        .isEmpty()) {
      leader.confirmLeadership();
    }
    if (!request.getMethod().equals("DELETE")) {
      return runner.continueStatement(leader, ticket, request, baseUrl);
    }
    runner.cancelStatement(leader, ticket, request);
    return ServerResponse.createText(HttpURLConnection.HTTP_NO_CONTENT, "");
  }

  /** Returns the address that the client has asked, which may be a load balancer's. */
  private String getBaseUrl(ServerRequest request) {
    String url =
        request
            .findHeader(LeaderProxy.BASE_URL_HEADER)
            .orElseGet(
                () ->
                    findFirstValue(request, "X-Forwarded-Proto").orElse(scheme)
                        + "://"
                        + findFirstValue(request, "X-Forwarded-Host")
                            .or(() -> request.findHeader("Host"))
                            .orElse(""));
    if (!BASE_URL.matcher(url).matches()) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST,
          "The Host header or an X-Forwarded header is missing or malformed");
    }
    return url;
  }

  private static Optional<String> findFirstValue(ServerRequest request, String name) {
    return request.findHeader(name).map(values -> values.split(",", 2)[0].strip());
  }

  private void expireStatements() {
    for (long passCount = 1; ; passCount++) {
      try {
        Thread.sleep(EXPIRY_INTERVAL);
        if (locator.findLocalLeader().orElse(null) instanceof Leader leader) {
          abandoned
              .listAbandonedJobIds(leader.getEpoch(), state.getJobs().listUnfinishedJobs())
              .forEach(jobId -> StatementRunner.cancelJob(leader, state, jobId));
          if (passCount % EXPIRY_PASSES_PER_STORAGE_SWEEP == 0) {
            tickets.deleteExpiredStatements(System.currentTimeMillis());
          }
        }
      } catch (InterruptedException _) {
        return;
      } catch (RuntimeException e) {
        logger.warn("Cannot expire statements; retrying: {}", e.toString());
      }
    }
  }

  @Override
  public void close() {
    expiryThread.interrupt();
    runner.close();
  }
}
