package dev.keelson.connectors.iceberg.rest;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.catalog.TableIdentifierParser;
import org.apache.iceberg.rest.RESTCatalogProperties;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.ResourcePaths;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * The operations of Iceberg's REST specification, with the catalog's own spelling of names.
 * Thread-safe.
 */
public final class RestCatalog {
  /** All jobs of a node share a catalog's configuration and token. */
  private static final LoadingCache<CatalogOptions, RestCatalog> CATALOGS =
      CacheBuilder.newBuilder()
          .maximumSize(1000)
          .expireAfterWrite(Duration.ofMinutes(15))
          .build(CacheLoader.from(RestCatalog::new));

  private record Configuration(String uri, ResourcePaths paths, Map<String, String> properties) {}

  private final CatalogOptions options;
  private final RestClient client;
  private volatile @Nullable Configuration configuration;

  private RestCatalog(CatalogOptions options) {
    this.options = options;
    client = new RestClient(options);
  }

  /** Makes no request. */
  public static RestCatalog getCatalog(CatalogOptions options) {
    return CATALOGS.getUnchecked(options);
  }

  public void checkConnection() {
    configuration = loadConfiguration();
  }

  private Configuration getConfiguration() {
    if (configuration == null) {
      checkConnection();
    }
    return requireNonNull(configuration);
  }

  private Configuration loadConfiguration() {
    String query =
        Optional.ofNullable(options.properties().get(CatalogOptions.WAREHOUSE))
            .map(name -> "?warehouse=" + RESTUtil.encodeString(name))
            .orElse("");
    JsonNode response =
        client
            .sendGet(options.uri() + "/" + ResourcePaths.config() + query)
            .requireSuccess("read the configuration", ErrorCode.INVALID_OPTION);
    if (!response.isObject()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The server at the catalog's 'uri' is no Iceberg REST catalog: its v1/config is no JSON object");
    }
    Map<String, String> properties = new HashMap<>();
    LoadedTable.addProperties(response.path("defaults"), properties);
    properties.putAll(options.properties());
    properties.put("uri", options.uri());
    LoadedTable.addProperties(response.path("overrides"), properties);
    return new Configuration(
        CatalogOptions.parseUri("uri", properties.getOrDefault("uri", "")),
        ResourcePaths.forCatalogProperties(properties),
        properties);
  }

  private String resolveUri(Function<ResourcePaths, String> path) {
    Configuration current = getConfiguration();
    return current.uri() + "/" + path.apply(current.paths());
  }

  /** Returns the namespaces directly below {@code parent}. */
  public List<Namespace> listNamespaces(Namespace parent) {
    String separator =
        getConfiguration()
            .properties()
            .getOrDefault(
                RESTCatalogProperties.NAMESPACE_SEPARATOR,
                RESTCatalogProperties.NAMESPACE_SEPARATOR_DEFAULT);
    String query =
        parent.isEmpty()
            ? ""
            : "?parent=" + RESTUtil.encodeString(RESTUtil.namespaceToQueryParam(parent, separator));
    return listPages(resolveUri(ResourcePaths::namespaces) + query, "namespaces").stream()
        .map(
            levels ->
                Namespace.of(levels.valueStream().map(JsonNode::asText).toArray(String[]::new)))
        .toList();
  }

  public List<String> listTables(Namespace namespace) {
    return listPages(resolveUri(paths -> paths.tables(namespace)), "identifiers").stream()
        .map(table -> table.path("name").asText())
        .toList();
  }

  /** Returns no element if the parent does not exist. */
  private List<JsonNode> listPages(String uri, String fieldName) {
    List<JsonNode> elements = new ArrayList<>();
    String pageToken = "";
    do {
      Cancellation.checkInterrupt();
      JsonNode page =
          findResource(
                  pageToken.isEmpty()
                      ? uri
                      : uri
                          + (uri.contains("?") ? "&" : "?")
                          + "pageToken="
                          + RESTUtil.encodeString(pageToken),
                  "list the " + fieldName)
              .orElse(MissingNode.getInstance());
      page.path(fieldName).forEach(elements::add);
      pageToken = page.path("next-page-token").asText("");
    } while (!pageToken.isEmpty());
    return elements;
  }

  private Optional<JsonNode> findResource(String uri, String action) {
    RestResponse response = client.sendGet(uri);
    return response.status() == HttpURLConnection.HTTP_NOT_FOUND
        ? Optional.empty()
        : Optional.of(response.requireSuccess(action, ErrorCode.INVALID_SQL));
  }

  /** Returns the properties of {@code namespace}, if it exists. */
  public Optional<JsonNode> loadNamespace(Namespace namespace) {
    return findResource(resolveUri(paths -> paths.namespace(namespace)), "load schema " + namespace)
        .map(body -> body.path("properties"));
  }

  /** Returns false if {@code namespace} exists. */
  public boolean createNamespace(Namespace namespace, Map<String, String> properties) {
    RestResponse response =
        sendPost(
            ResourcePaths::namespaces,
            Map.of("namespace", namespace.levels(), "properties", properties));
    if (response.status() == HttpURLConnection.HTTP_CONFLICT) {
      return false;
    }
    var _ = response.requireSuccess("create schema " + namespace, ErrorCode.INVALID_SQL);
    return true;
  }

  public void dropNamespace(Namespace namespace) {
    sendDelete(paths -> paths.namespace(namespace), "drop schema " + namespace);
  }

  public Optional<LoadedTable> loadTable(TableIdentifier name) {
    return findResource(resolveUri(paths -> paths.table(name)), "load table " + name)
        .map(body -> parseTable(name, body));
  }

  /**
   * Returns the location, the id and the credentials of a table that a later commit creates.
   *
   * @param location that of an earlier result, for a caller that needs its credentials
   */
  public LoadedTable stageTable(
      TableIdentifier name,
      PartitionSpec spec,
      Map<String, String> properties,
      Optional<String> location) {
    Map<String, Object> request = new LinkedHashMap<>();
    request.put("name", name.name());
    request.put("schema", new RawValue(SchemaParser.toJson(spec.schema())));
    request.put("partition-spec", new RawValue(PartitionSpecParser.toJson(spec)));
    request.put("properties", properties);
    request.put("stage-create", true);
    location.ifPresent(uri -> request.put("location", uri));
    return parseTable(
        name,
        sendPost(paths -> paths.tables(name.namespace()), request)
            .requireSuccess("create table " + name, ErrorCode.INVALID_SQL));
  }

  /**
   * Returns the table after the commit, or nothing if a requirement does not hold or the table is
   * gone.
   */
  public Optional<TableMetadata> tryCommit(TableIdentifier name, UpdateTableRequest request) {
    RestResponse response =
        client.sendRequest(
            SdkHttpMethod.POST,
            resolveUri(paths -> paths.table(name)),
            UpdateTableRequestParser.toJson(request));
    boolean isCreation =
        request.requirements().stream()
            .anyMatch(UpdateRequirement.AssertTableDoesNotExist.class::isInstance);
    if (response.status() == HttpURLConnection.HTTP_CONFLICT
        || (response.status() == HttpURLConnection.HTTP_NOT_FOUND && !isCreation)) {
      return Optional.empty();
    }
    JsonNode body = response.requireSuccess("commit to table " + name, ErrorCode.SINK_CONFLICT);
    try {
      return Optional.of(parseTable(name, body).metadata());
    } catch (KeelsonException e) {
      // An error of another category would report the applied commit as rejected.
      throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, String.valueOf(e.getMessage()), e);
    }
  }

  /** Leaves the table's files to the catalog. */
  public void dropTable(TableIdentifier name) {
    sendDelete(paths -> paths.table(name), "drop table " + name);
  }

  public void renameTable(TableIdentifier name, TableIdentifier newName) {
    var _ =
        sendPost(
                ResourcePaths::rename,
                Map.of(
                    "source",
                    new RawValue(TableIdentifierParser.toJson(name)),
                    "destination",
                    new RawValue(TableIdentifierParser.toJson(newName))))
            .requireSuccess("rename table " + name, ErrorCode.SINK_CONFLICT);
  }

  private LoadedTable parseTable(TableIdentifier name, JsonNode body) {
    return LoadedTable.parseResponse(name, body, getConfiguration().properties());
  }

  private RestResponse sendPost(Function<ResourcePaths, String> path, Map<String, Object> body) {
    return client.sendRequest(
        SdkHttpMethod.POST, resolveUri(path), JsonUtil.mapper().valueToTree(body).toString());
  }

  private void sendDelete(Function<ResourcePaths, String> path, String action) {
    RestResponse response = client.sendRequest(SdkHttpMethod.DELETE, resolveUri(path), "");
    if (response.status() != HttpURLConnection.HTTP_NOT_FOUND) {
      var _ = response.requireSuccess(action, ErrorCode.SINK_CONFLICT);
    }
  }
}
