package dev.keelson.cli.node;

import com.github.luben.zstd.util.Native;
import com.github.luben.zstd.util.ZstdVersion;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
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

  /** Leaves room for what the first tasks write before the libraries are extracted. */
  private static final long MIN_FREE_BYTES = 64 << 20;

  private NativeCodecs() {}

  /**
   * Points the libraries to copies in memory if the disk is nearly full. Must precede all tasks.
   */
  static void avoidFullDisk() {
    if (new File(System.getProperty("java.io.tmpdir")).getUsableSpace() >= MIN_FREE_BYTES) {
      return;
    }
    String architecture = System.getProperty("os.arch");
    try {
      Path zstd =
          MemoryFiles.copyResource(
              "/linux/%s/libzstd-jni-%s.so".formatted(architecture, ZstdVersion.VERSION));
      System.setProperty("ZstdNativePath", zstd.toString());
      Path snappy =
          MemoryFiles.copyResource(
              "/org/xerial/snappy/native/Linux/%s/libsnappyjava.so"
                  .formatted(architecture.replace("amd64", "x86_64")));
      System.setProperty("org.xerial.snappy.lib.path", String.valueOf(snappy.getParent()));
      System.setProperty("org.xerial.snappy.lib.name", String.valueOf(snappy.getFileName()));
    } catch (IOException e) {
      logger.warn("Cannot copy the compression libraries to memory: {}", e.toString());
    }
  }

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
