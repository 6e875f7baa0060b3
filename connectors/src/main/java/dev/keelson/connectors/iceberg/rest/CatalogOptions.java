package dev.keelson.connectors.iceberg.rest;

import com.google.common.base.CharMatcher;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.TableOptions;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.iceberg.rest.ResourcePaths;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/**
 * How to reach a REST catalog. The options have the names of Iceberg's own client.
 *
 * @param properties the warehouse and the prefix, which the server's configuration can override
 */
public record CatalogOptions(
    String uri,
    Map<String, String> properties,
    Map<String, String> headers,
    Authentication authentication) {
  public static final String WAREHOUSE = "warehouse";
  static final Pattern HEADER_VALUE = Pattern.compile("[ -~]*");

  sealed interface Authentication {}

  record Anonymous() implements Authentication {}

  record BearerToken(String token) implements Authentication {}

  /** {@code form} is the body of OAuth2's request for a token. */
  record ClientCredentials(String tokenUri, Map<String, String> form) implements Authentication {}

  /** Without {@code keys}, each node signs with its own AWS credentials. */
  record SigV4(String serviceName, String region, Optional<AwsBasicCredentials> keys)
      implements Authentication {}

  public static CatalogOptions parseOptions(TableOptions options) {
    var _ = options.getChoice("catalog-type", "rest");
    String uri = parseUri("uri", options.getString("uri"));
    Map<String, String> properties = new TreeMap<>();
    for (String key : List.of(WAREHOUSE, "prefix")) {
      options.findString(key).ifPresent(value -> properties.put(key, value));
    }
    Map<String, String> headers = options.getPrefixedOptions("header.");
    headers.forEach((name, value) -> checkHeaderValue("header." + name, name + value));
    return new CatalogOptions(uri, properties, headers, parseAuthentication(options, uri));
  }

  private static Authentication parseAuthentication(TableOptions options, String uri) {
    List<Authentication> methods = new ArrayList<>();
    options
        .findString("token")
        .ifPresent(
            token -> {
              checkHeaderValue("token", token);
              methods.add(new BearerToken(token));
            });
    options
        .findString("credential")
        .ifPresent(credential -> methods.add(parseClientCredentials(options, uri, credential)));
    if (options.findBoolean("rest.sigv4-enabled").orElse(false)) {
      methods.add(
          new SigV4(
              options.findString("rest.signing-name").orElse("execute-api"),
              options.getString("rest.signing-region"),
              options
                  .findString("rest.access-key-id")
                  .map(
                      id ->
                          AwsBasicCredentials.create(
                              id, options.getString("rest.secret-access-key")))));
    }
    if (methods.size() > 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "A catalog can have only one of the options 'token', 'credential' and 'rest.sigv4-enabled'");
    }
    return methods.isEmpty() ? new Anonymous() : methods.getFirst();
  }

  private static ClientCredentials parseClientCredentials(
      TableOptions options, String uri, String credential) {
    Map<String, String> form = new TreeMap<>();
    form.put("grant_type", "client_credentials");
    form.put("scope", options.findString("scope").orElse("catalog"));
    int separatorIndex = credential.indexOf(':');
    form.put("client_secret", credential.substring(separatorIndex + 1));
    if (separatorIndex >= 0) {
      form.put("client_id", credential.substring(0, separatorIndex));
    }
    for (String key : List.of("audience", "resource")) {
      options.findString(key).ifPresent(value -> form.put(key, value));
    }
    return new ClientCredentials(
        parseUri(
            "oauth2-server-uri",
            options.findString("oauth2-server-uri").orElse(uri + "/" + ResourcePaths.tokens())),
        form);
  }

  /** The error omits {@code value}, which may have a password. */
  static String parseUri(String key, String value) {
    try {
      URI uri = new URI(value);
      if (value.matches("https?://[^?#]+") && uri.getHost() != null && uri.getUserInfo() == null) {
        return CharMatcher.is('/').trimTrailingFrom(value);
      }
    } catch (URISyntaxException _) {
      // The error below covers it.
    }
    throw new KeelsonException(
        ErrorCode.INVALID_OPTION,
        "The catalog's '%s' is invalid; expected an http:// or https:// URL without a user or a query"
            .formatted(key));
  }

  private static void checkHeaderValue(String key, String value) {
    if (!HEADER_VALUE.matcher(value).matches()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The catalog's option '%s' must have only printable ASCII characters".formatted(key));
    }
  }

  /** Omits the secrets. */
  @Override
  public String toString() {
    return "CatalogOptions";
  }
}
