package dev.keelson.storage;

import dev.keelson.storage.throttling.BackpressureClient;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** The S3 client of an {@link ObjectStores}, which the first request creates. Thread-safe. */
final class S3Connection implements AutoCloseable {
  private record Stores(S3ObjectStore normalPriority, S3ObjectStore lowPriority) {}

  private final Map<String, String> environment;
  private final Supplier<AwsCredentialsProvider> credentials;
  private final S3CredentialMonitor credentialMonitor = new S3CredentialMonitor();
  private @Nullable Stores stores;

  S3Connection(Map<String, String> environment) {
    this(environment, () -> S3Clients.selectCredentials(environment));
  }

  S3Connection(Map<String, String> environment, Supplier<AwsCredentialsProvider> credentials) {
    this.credentials = credentials;
    this.environment = Map.copyOf(environment);
  }

  void assumeAuthenticated() {
    credentialMonitor.assumeAuthenticated();
  }

  synchronized ObjectStore getStore(boolean hasLowPriority) {
    if (stores == null) {
      BackpressureClient client =
          S3Clients.createClient(
              environment, credentials.get(), credentialMonitor, S3Clients.THROTTLING_TIMEOUT);
      stores =
          new Stores(
              new S3ObjectStore(client), new S3ObjectStore(client.createLowPriorityClient()));
    }
    return hasLowPriority ? stores.lowPriority() : stores.normalPriority();
  }

  @Override
  public synchronized void close() {
    if (stores != null) {
      stores.normalPriority().close();
      stores = null;
    }
  }
}
