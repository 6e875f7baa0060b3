package dev.keelson.cli.node;

import com.github.luben.zstd.util.Native;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the compression libraries that extract native code to the node's disk. If their first use
 * finds that disk full, their classes stay unusable until the process restarts.
 */
final class NativeCodecs {
  private static final Logger logger = LoggerFactory.getLogger(NativeCodecs.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private NativeCodecs() {}

  static void startLoading() {
    Thread.ofPlatform().name("native-codecs").daemon().start(NativeCodecs::loadLibraries);
  }

  private static void loadLibraries() {
    // Only this library's loading can be repeated. Its success shows that Snappy's smaller file
    // fits.
    for (boolean isFirstAttempt = true; !Native.isLoaded(); isFirstAttempt = false) {
      try {
        Native.load();
      } catch (LinkageError e) {
        if (isFirstAttempt) {
          logger.warn("Cannot load the zstd library; retrying: {}", e.toString());
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
    try {
      Class.forName("org.xerial.snappy.Snappy");
    } catch (ClassNotFoundException | LinkageError e) {
      logger.warn("Cannot load the Snappy library: {}", e.toString());
    }
  }
}
