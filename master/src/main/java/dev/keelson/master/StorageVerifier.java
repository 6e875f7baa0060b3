package dev.keelson.master;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.spi.ConnectorContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the master if its storage is unusable, for example because it ignores put-if-absent. An
 * outage does not stop it. The check also initializes the storage client ahead of a failover.
 */
final class StorageVerifier implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(StorageVerifier.class);
  private static final String FORMAT_VERSION = "1";
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final ConnectorContext context;
  private final Thread thread;
  private volatile boolean closed;

  /** Starts the check, which fails {@code termination}. */
  StorageVerifier(
      ConnectorContext context,
      String clusterId,
      EncryptionKey key,
      CompletableFuture<Void> termination) {
    this.context = context;
    thread =
        Thread.ofPlatform()
            .name("storage-check")
            .daemon()
            .start(() -> checkStorage(clusterId, key, termination));
  }

  private void checkStorage(
      String clusterId, EncryptionKey key, CompletableFuture<Void> termination) {
    try {
      checkMarker(
          "format-version",
          FORMAT_VERSION,
          "does not contain %s, the version that this build reads".formatted(FORMAT_VERSION));
      checkMarker(
          "key-digests/" + clusterId,
          key.computeDigest("key check", clusterId).toString(),
          "was written under another encryption.key; give all masters the same file");
    } catch (KeelsonException e) {
      if (closed) {
        return;
      }
      logger.error("Cannot use the cluster's storage: {}", e.getMessage());
      if (e.getErrorCode().getCategory() != ErrorCode.Category.EXTERNAL) {
        termination.completeExceptionally(e);
      }
    }
  }

  private void checkMarker(String name, String expectedContent, String mismatchDescription) {
    String uri = context.storageUri() + "/" + name;
    if (!context.objectStore().putIfAbsent(uri, expectedContent.getBytes(UTF_8))) {
      throw new KeelsonException(ErrorCode.UNSUPPORTED, uri + " " + mismatchDescription);
    }
  }

  /** Waits for the check, so that a closed master writes nothing. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
  }
}
