package dev.keelson.connectors.iceberg;

import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.HttpProxy;
import dev.keelson.testservices.HttpProxy.Request;
import dev.keelson.testservices.HttpProxy.Response;
import dev.keelson.testservices.IcebergCatalogServer;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A proxy adds what hosted catalogs have: authentication, prefixes, pages and vended credentials.
 */
final class RestCatalogAccessTest {
  private static final TableDefinition DECLARATION =
      TestTables.defineTable(List.of(new Field("id", DataType.BIGINT)));
  private static final Response UNAUTHORIZED =
      new Response(401, "{\"error\": {\"message\": \"swordfish is wrong\"}}");

  private static MinioServer storage;
  private static IcebergCatalogServer server;

  @TempDir Path directory;
  private HttpProxy proxy;

  @BeforeAll
  static void startServers() throws IOException {
    storage = MinioServer.start();
    server = IcebergCatalogServer.start(storage);
  }

  @AfterAll
  static void stopServers() {
    server.close();
    storage.close();
  }

  @BeforeEach
  void startProxy() throws IOException {
    proxy = new HttpProxy(server.getUri());
  }

  @AfterEach
  void stopProxy() {
    proxy.close();
  }

  private CatalogFixture defineCatalog(
      Map<String, String> storageVariables, Map<String, String> options) {
    return new CatalogFixture(
        new TestTables(new ObjectStores(storageVariables), ObjectUris.toUri(directory)),
        ImmutableMap.<String, String>builder()
            .put("type", "iceberg")
            .put("uri", proxy.getUri().toString())
            .putAll(options)
            .buildOrThrow());
  }

  private CatalogFixture defineCatalog(Map<String, String> options) {
    return defineCatalog(storage.getClientEnvironment(), options);
  }

  private static TableDefinition assertRoundTrip(CatalogFixture catalog) {
    TableDefinition table = catalog.createTable(DECLARATION);
    catalog.tables().writeRows(table, Mode.APPEND, List.of(createRow(7L)));
    assertThat(catalog.tables().readRows(table)).containsExactly(createRow(7L));
    return table;
  }

  private void assertRefused(Map<String, String> options) {
    assertThatThrownBy(defineCatalog(options).openCatalog()::checkConnection)
        .hasMessageContaining("does not accept the credentials")
        .hasMessageNotContaining("swordfish");
  }

  @Test
  void sendsBearerTokenAndHeaders() {
    proxy.setHandler(
        request ->
            "Bearer swordfish".equals(request.headers().get("authorization"))
                    && "eu".equals(request.headers().get("realm"))
                ? proxy.forwardRequest(request)
                : UNAUTHORIZED);

    assertRoundTrip(defineCatalog(Map.of("token", "swordfish", "header.Realm", "eu")));
    assertRefused(Map.of("token", "swordfish2", "header.Realm", "eu"));
    assertThatThrownBy(defineCatalog(Map.of("token", "swordfish\n"))::openCatalog)
        .hasMessageContaining("printable")
        .hasMessageNotContaining("swordfish");
    assertThatThrownBy(defineCatalog(Map.of("token", "a", "credential", "b"))::openCatalog)
        .hasMessageContaining("only one of");
  }

  @Test
  void sharesOAuth2TokenAndReplacesItAfterRevocation() {
    AtomicInteger issuedCount = new AtomicInteger();
    AtomicInteger revokedCount = new AtomicInteger();
    proxy.setHandler(
        request -> {
          if (request.uri().getPath().equals("/issuer")) {
            return RESTUtil.decodeFormData(request.body())
                    .equals(
                        Map.of(
                            "grant_type",
                            "client_credentials",
                            "client_id",
                            "ada",
                            "client_secret",
                            "swordfish:&=",
                            "scope",
                            "all"))
                ? new Response(
                    200,
                    "{\"access_token\": \"t%d\", \"expires_in\": 3600}"
                        .formatted(issuedCount.incrementAndGet()))
                : UNAUTHORIZED;
          }
          return ("Bearer t" + (revokedCount.get() + 1))
                  .equals(request.headers().get("authorization"))
              ? proxy.forwardRequest(request)
              : UNAUTHORIZED;
        });
    String tokenUri = proxy.getUri() + "/issuer";
    CatalogFixture catalog =
        defineCatalog(
            Map.of(
                "credential", "ada:swordfish:&=", "scope", "all", "oauth2-server-uri", tokenUri));

    assertRoundTrip(catalog);
    assertThat(issuedCount).hasValue(1);
    revokedCount.incrementAndGet();
    assertRoundTrip(catalog);
    assertThat(issuedCount).hasValue(2);
    assertRefused(Map.of("credential", "ada:swordfish", "oauth2-server-uri", tokenUri));
  }

  @Test
  void signsRequestsWithPrefixAndWarehouse() {
    String prefix = "catalogs/123%3As3tables%2Fbucket";
    proxy.setHandler(
        request -> {
          if (!request
              .headers()
              .getOrDefault("authorization", "")
              .endsWith("Signature=" + computeSignature(request, "swordfish"))) {
            return UNAUTHORIZED;
          }
          if (request.uri().toString().equals("/v1/config?warehouse=123%3As3tables%2Fbucket")) {
            return new Response(
                200, "{\"defaults\": {}, \"overrides\": {\"prefix\": \"%s\"}}".formatted(prefix));
          }
          String path = request.uri().toString();
          return path.startsWith("/v1/" + prefix + "/")
              ? proxy.forwardRequest(
                  new Request(
                      request.method(),
                      URI.create(path.replace(prefix + "/", "")),
                      Map.of(),
                      request.body()))
              : new Response(400, "");
        });
    Function<String, Map<String, String>> optionsOfKey =
        key ->
            Map.of(
                "warehouse",
                "123:s3tables/bucket",
                "rest.sigv4-enabled",
                "true",
                "rest.signing-name",
                "glue",
                "rest.signing-region",
                "eu-west-1",
                "rest.access-key-id",
                "ada",
                "rest.secret-access-key",
                key);

    assertRoundTrip(defineCatalog(optionsOfKey.apply("swordfish")));
    assertRefused(optionsOfKey.apply("swordfish2"));
  }

  /** Follows AWS's description of Signature Version 4, for a request with at most one parameter. */
  private static String computeSignature(Request request, String secretKey) {
    String time = request.headers().get("x-amz-date");
    String signedHeaders =
        request.headers().get("authorization").replaceFirst(".*SignedHeaders=([^,]+),.*", "$1");
    String canonicalRequest =
        String.join(
            "\n",
            request.method(),
            request.uri().getRawPath().replace("%", "%25"),
            Strings.nullToEmpty(request.uri().getRawQuery()),
            Splitter.on(';')
                .splitToStream(signedHeaders)
                .map(name -> name + ":" + request.headers().get(name) + "\n")
                .collect(Collectors.joining()),
            signedHeaders,
            Hashing.sha256().hashString(request.body(), UTF_8).toString());
    List<String> scope = List.of(time.substring(0, 8), "eu-west-1", "glue", "aws4_request");
    byte[] key = ("AWS4" + secretKey).getBytes(UTF_8);
    for (String part : scope) {
      key = Hashing.hmacSha256(key).hashString(part, UTF_8).asBytes();
    }
    return Hashing.hmacSha256(key)
        .hashString(
            String.join(
                "\n",
                "AWS4-HMAC-SHA256",
                time,
                String.join("/", scope),
                Hashing.sha256().hashString(canonicalRequest, UTF_8).toString()),
            UTF_8)
        .toString();
  }

  /** Adds the fields of {@code extension} to each response that has a table. */
  private void extendTables(Supplier<Map<String, ?>> extension) {
    proxy.setHandler(
        request -> {
          Response response = proxy.forwardRequest(request);
          return response.body().contains("\"metadata\":")
                  && "vended-credentials"
                      .equals(request.headers().get("x-iceberg-access-delegation"))
              ? new Response(
                  response.status(),
                  JsonUtil.parse(response.body(), ObjectNode.class::cast)
                      .setAll(JsonUtil.mapper().<ObjectNode>valueToTree(extension.get()))
                      .toString())
              : response;
        });
  }

  /** The node has no credentials of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesAndRenewsVendedCredentials(boolean hasPrefixes) {
    AtomicReference<String> secretKey = new AtomicReference<>(MinioServer.SECRET_KEY);
    extendTables(
        () -> {
          Map<String, String> server =
              Map.of(
                  "s3.endpoint",
                  storage.getEndpoint().toString(),
                  "client.region",
                  MinioServer.REGION);
          Map<String, String> keys =
              Map.of(
                  "s3.access-key-id",
                  MinioServer.ACCESS_KEY,
                  "s3.secret-access-key",
                  secretKey.get(),
                  "s3.session-token-expires-at-ms",
                  Long.toString(System.currentTimeMillis()));
          return hasPrefixes
              ? Map.of(
                  "config",
                  server,
                  "storage-credentials",
                  List.of(
                      Map.of(
                          "prefix",
                          "s3",
                          "config",
                          Map.of("s3.access-key-id", "other", "s3.secret-access-key", "other")),
                      Map.of("prefix", "s3://keelson/lake/", "config", keys)))
              : Map.of("config", ImmutableMap.builder().putAll(server).putAll(keys).buildOrThrow());
        });
    CatalogFixture catalog = defineCatalog(Map.of(), Map.of());

    TableDefinition table = assertRoundTrip(catalog);

    assertThat(table.toString() + RestTable.decodeTarget(table))
        .doesNotContain(MinioServer.SECRET_KEY, MinioServer.ACCESS_KEY);
    secretKey.set("revoked");
    assertThatThrownBy(() -> catalog.tables().readRows(table)).hasMessageContaining("credentials");
    secretKey.set(MinioServer.SECRET_KEY);
    assertThat(catalog.tables().readRows(table)).hasSize(1);
  }

  @Test
  void refusesTableThatTheServerRestricts() {
    CatalogFixture catalog = defineCatalog(Map.of());
    TableDefinition table = assertRoundTrip(catalog);

    extendTables(() -> Map.of("read-restrictions", Map.of("required-row-filter", false)));
    assertFailure(
        ErrorCode.UNSUPPORTED, () -> catalog.tables().readRows(table), "read-restrictions");
    extendTables(() -> Map.of("config", Map.of("scan-planning-mode", "server")));
    assertFailure(
        ErrorCode.UNSUPPORTED,
        () -> catalog.tables().readRows(table),
        "scan planning by the server");
  }

  @Test
  void listsAllPagesDespiteThrottling() {
    AtomicInteger requestCount = new AtomicInteger();
    proxy.setHandler(
        request ->
            requestCount.incrementAndGet() % 2 == 1
                ? new Response(429, "<html>")
                : switch (request.uri().toString()) {
                  case "/v1/namespaces" ->
                      new Response(
                          200, "{\"namespaces\": [[\"B\"]], \"next-page-token\": \"x&y\"}");
                  case "/v1/namespaces?pageToken=x%26y" ->
                      new Response(200, "{\"namespaces\": [[\"a\"]], \"next-page-token\": null}");
                  default -> proxy.forwardRequest(request);
                });

    assertThat(defineCatalog(Map.of()).openCatalog().listSchemas()).containsExactly("a", "b");
  }
}
