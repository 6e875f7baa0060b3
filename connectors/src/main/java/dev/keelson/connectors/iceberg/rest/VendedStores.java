package dev.keelson.connectors.iceberg.rest;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Longs;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.connector.IcebergTarget;
import dev.keelson.storage.GuardedObjectStore;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * The stores of the tables whose S3 credentials a catalog vends. Each node asks the catalog itself,
 * so that no plan or log has them, and its jobs share one client per table.
 */
public final class VendedStores {
  private static final String KEY_ID = "s3.access-key-id";
  private static final String SECRET_KEY = "s3.secret-access-key";
  private static final Duration DEFAULT_LIFETIME = Duration.ofMinutes(10);

  private record Key(CatalogOptions catalog, IcebergTarget table) {}

  private static final Cache<Key, ObjectStores> STORES =
      CacheBuilder.newBuilder()
          .expireAfterAccess(Duration.ofHours(1))
          .<Key, ObjectStores>removalListener(removal -> requireNonNull(removal.getValue()).close())
          .build();

  private VendedStores() {}

  /** Records in {@code target} whether {@code table} has credentials, and for which server. */
  public static void describeAccess(LoadedTable table, IcebergTarget.Builder target) {
    Map<String, String> properties = table.storageProperties();
    if (properties.containsKey(KEY_ID) && properties.containsKey(SECRET_KEY)) {
      target.setHasVendedCredentials(true);
      Optional.ofNullable(properties.get("s3.endpoint"))
          .ifPresent(endpoint -> target.putS3Variables("AWS_ENDPOINT_URL_S3", endpoint));
      Optional.ofNullable(properties.getOrDefault("client.region", properties.get("s3.region")))
          .ifPresent(region -> target.putS3Variables("AWS_REGION", region));
    }
  }

  /** Makes no request. {@code loader} runs whenever the store needs new credentials. */
  public static ObjectStore getStore(
      CatalogOptions catalog, IcebergTarget table, Supplier<LoadedTable> loader) {
    Key key = new Key(catalog, table);
    ObjectStores store =
        STORES
            .asMap()
            .computeIfAbsent(
                key,
                _ -> {
                  Map<String, String> environment = new HashMap<>(System.getenv());
                  environment.putAll(table.getS3VariablesMap());
                  RenewedValue<AwsCredentials> credentials = new RenewedValue<>();
                  return new ObjectStores(
                      environment,
                      () -> credentials.getValue(() -> parseCredentials(loader.get())));
                });
    return new GuardedObjectStore(
        store,
        uri -> {
          // This access keeps the client of a long job open.
          var _ = STORES.getIfPresent(key);
          if (ObjectUris.isFileUri(uri)) {
            throw new KeelsonException(
                ErrorCode.ACCESS_DENIED,
                "Iceberg table %s is in S3, but refers to the local file %s"
                    .formatted(table.getName(), uri));
          }
        });
  }

  private static RenewedValue.Lease<AwsCredentials> parseCredentials(LoadedTable table) {
    Map<String, String> properties = table.storageProperties();
    String keyId = properties.get(KEY_ID);
    String secretKey = properties.get(SECRET_KEY);
    if (keyId == null || secretKey == null) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED,
          "The Iceberg catalog no longer vends credentials for " + table.metadata().location());
    }
    return new RenewedValue.Lease<>(
        properties.get("s3.session-token") instanceof String token
            ? AwsSessionCredentials.create(keyId, secretKey, token)
            : AwsBasicCredentials.create(keyId, secretKey),
        Optional.ofNullable(properties.get("s3.session-token-expires-at-ms"))
            .map(Longs::tryParse)
            .map(expiryMillis -> Duration.ofMillis(expiryMillis - System.currentTimeMillis()))
            .orElse(DEFAULT_LIFETIME));
  }
}
