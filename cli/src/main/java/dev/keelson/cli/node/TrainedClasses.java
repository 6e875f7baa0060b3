package dev.keelson.cli.node;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The classes that a node initialized in the training run of its AOT cache. The JVM compiles a
 * method from its cached profile once all classes that it depends on are initialized, so a node
 * that initializes them at its start compiles its hot code while it waits for its first job.
 */
public final class TrainedClasses {
  /** The system property that names the list. It is unset if the node has no AOT cache. */
  private static final String LIST_PROPERTY = "keelson.trained-classes";

  /** Matches only packages whose static initializers do not depend on an earlier method call. */
  private static final Pattern LOG_LINE =
      Pattern.compile(
          "Initializing '((?:dev/keelson|com/google|com/fasterxml|io/airlift|(?:shaded|org/apache)/parquet"
              + "|java/(?:lang|math|nio|time|util)|jdk/internal/(?:math|util))/[\\w/$]+)'");

  private static final int CLASSES_PER_ROUND = 12;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private TrainedClasses() {}

  /** Returns the JVM option that writes the log for {@link #writeList} to {@code logFileName}. */
  public static String createLogOption(String logFileName) {
    return "-Xlog:class+init:file=" + logFileName + ":none:filecount=0";
  }

  /** Returns the JVM options that make a node with {@code cacheFile} compile at its start. */
  static List<String> createJvmOptions(Path cacheFile) {
    return List.of(
        "-D" + LIST_PROPERTY + "=" + getListFile(cacheFile),
        "-XX:+UnlockExperimentalVMOptions",
        "-XX:+AOTCompileEagerly",
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:+SkipTier2IfPossible");
  }

  private static Path getListFile(Path cacheFile) {
    return cacheFile.resolveSibling(cacheFile.getFileName() + ".classes");
  }

  /** Writes the class names in {@code logFile}, in order, to a file beside {@code cacheFile}. */
  public static void writeList(Path logFile, Path cacheFile) throws IOException {
    try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
      Files.write(
          getListFile(cacheFile),
          lines
              .map(LOG_LINE::matcher)
              .filter(Matcher::find)
              .map(match -> match.group(1).replace('/', '.'))
              .toList());
    }
  }

  /** Initializes the listed classes on a background thread, if this process has a list. */
  static void startInitialization() {
    String listFile = System.getProperty(LIST_PROPERTY);
    if (listFile != null) {
      Thread.ofPlatform()
          .name("class-initializer")
          .daemon()
          .start(() -> initializeClasses(Path.of(listFile)));
    }
  }

  private static void initializeClasses(Path listFile) {
    try {
      for (List<String> classNames :
          Lists.partition(Files.readAllLines(listFile), CLASSES_PER_ROUND)) {
        classNames.forEach(TrainedClasses::initializeClass);
        waitForCompilers();
      }
    } catch (IOException | LinkageError e) {
      LoggerFactory.getLogger(TrainedClasses.class)
          .warn("Cannot initialize the classes in {}", listFile, e);
    }
  }

  private static void initializeClass(String className) {
    try {
      Class.forName(className);
    } catch (ClassNotFoundException _) {
      // The training run generated this class.
    }
  }

  /**
   * Keeps the compile queue short, because a compiler scans the whole queue to select each method.
   * This also gives the methods of a running job precedence.
   */
  private static void waitForCompilers() {
    long codeBytes = getCodeBytes();
    long previousCodeBytes;
    do {
      previousCodeBytes = codeBytes;
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      codeBytes = getCodeBytes();
    } while (codeBytes != previousCodeBytes);
  }

  private static long getCodeBytes() {
    long byteCount = 0;
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      byteCount += pool.getName().startsWith("Code") ? pool.getUsage().getUsed() : 0;
    }
    return byteCount;
  }
}
