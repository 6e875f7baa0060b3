package dev.keelson.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.node.JvmCommands;
import dev.keelson.cli.node.JvmTemporaryDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The operating-system process of one node of a local cluster, tracked through a pid file. */
public final class NodeProcess {
  static final String DATA_DIRECTORY_NAME = "nodes";
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  /** A local worker keeps its disk, so its drain only lets short tasks finish. */
  static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(5);
  private static final int LOG_TAIL_LINE_COUNT = 15;
  private static final String ERROR_PREFIX = "error: ";
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  private final String nodeId;
  private final Path dataDirectory;
  private final Path logFile;
  private final Path pidFile;
  private final Path readyFile;

  NodeProcess(Path clusterDirectory, String nodeId) {
    this.nodeId = nodeId;
    this.dataDirectory = clusterDirectory.resolve(DATA_DIRECTORY_NAME).resolve(nodeId);
    this.logFile = clusterDirectory.resolve("logs").resolve(nodeId + ".log");
    this.pidFile = clusterDirectory.resolve("run").resolve(nodeId + ".pid");
    this.readyFile = clusterDirectory.resolve("run").resolve(nodeId + ".ready");
  }

  /** Returns the directory that holds all of the node's local data. */
  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Path getLogFile() {
    return logFile;
  }

  /** Returns the process if it is running. */
  public Optional<ProcessHandle> findProcess() {
    return findRecordedProcess().filter(process -> !belongsToOtherDirectory(process));
  }

  /** Returns whether the pid file was copied from a cluster in which the node still runs. */
  boolean isRunningInOtherDirectory() {
    return findRecordedProcess().filter(this::belongsToOtherDirectory).isPresent();
  }

  /** A node's working directory is the log directory of its cluster, also after a rename. */
  private boolean belongsToOtherDirectory(ProcessHandle process) {
    Path logDirectory = requireNonNull(logFile.getParent());
    try {
      // A starting JVM briefly changes to its performance data directory, which is no cluster's.
      // The link is read once, so that all comparisons see the same directory.
      Path workingDirectory = Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/cwd"));
      Path parentDirectory = workingDirectory.getParent();
      if (parentDirectory == null
          || Files.notExists(parentDirectory.resolve("run/" + nodeId + ".pid"))) {
        return false;
      }
      // The log directory may have been deleted, or may be a symbolic link.
      return !Files.isSameFile(parentDirectory, requireNonNull(logDirectory.getParent()))
          && !(Files.exists(logDirectory) && Files.isSameFile(workingDirectory, logDirectory));
    } catch (IOException e) {
      // The process is exiting or belongs to another user, or the system has no /proc.
      return false;
    }
  }

  private Optional<ProcessHandle> findRecordedProcess() {
    try {
      // The start time tells the node from a later process with the same pid.
      String record = Files.readString(pidFile);
      return ProcessHandle.of(Long.parseLong(record.substring(0, Math.max(0, record.indexOf(' ')))))
          .filter(process -> record.equals(identifyProcess(process)));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Starts {@code keelson} with {@code arguments} in a new session, so that it outlives the
   * terminal.
   */
  void launch(
      List<String> commandPrefix,
      List<String> jvmOptions,
      List<String> arguments,
      Map<String, String> environment)
      throws IOException {
    Files.createDirectories(requireNonNull(logFile.getParent()));
    Files.createDirectories(requireNonNull(pidFile.getParent()));
    Files.deleteIfExists(readyFile);
    List<String> nodeArguments = new ArrayList<>(arguments);
    nodeArguments.addAll(
        List.of(
            "--id",
            nodeId,
            "--directory",
            dataDirectory.toString(),
            "--ready-file",
            readyFile.toString(),
            "--debug"));
    ProcessBuilder builder =
        JvmCommands.createKeelsonProcess(
                Files.isExecutable(SETSID)
                    ? Stream.concat(Stream.of(SETSID.toString()), commandPrefix.stream()).toList()
                    : commandPrefix,
                Stream.concat(
                        Stream.of(new JvmTemporaryDirectory(dataDirectory).prepareJvmOption()),
                        jvmOptions.stream())
                    .toList(),
                nodeArguments)
            .directory(requireNonNull(logFile.getParent()).toFile())
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);

    // glibc otherwise creates up to 8 arenas per core, whose free memory counts against --memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Files.writeString(pidFile, identifyProcess(builder.start().toHandle()));
  }

  /** Returns whether the node has started, and throws if its process has exited. */
  boolean checkReady() throws IOException {
    if (findProcess().isEmpty()) {
      List<String> lines =
          new String(Files.readAllBytes(logFile), UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t"))
              .toList();
      if (!lines.isEmpty() && lines.getLast().startsWith(ERROR_PREFIX)) {
        throw CommandException.createFailure(
            "%s exited: %s (see %s)"
                .formatted(nodeId, lines.getLast().substring(ERROR_PREFIX.length()), logFile));
      }
      throw CommandException.createFailure(
          "%s exited. The end of %s:%n%s"
              .formatted(
                  nodeId,
                  logFile,
                  String.join(
                      "\n",
                      lines.subList(
                          Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()))));
    }
    return Files.exists(readyFile);
  }

  /** Sends SIGTERM to {@code nodes}, and SIGKILL to those that have not exited after a timeout. */
  static void stopAll(List<NodeProcess> nodes) {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    nodes.forEach(node -> node.waitForExit(deadlineNanos));
    killAll(nodes);
  }

  /** Sends SIGKILL to {@code nodes} and returns when they have exited. */
  public static void killAll(List<NodeProcess> nodes) {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    for (NodeProcess node : nodes) {
      if (!node.waitForExit(deadlineNanos)) {
        throw CommandException.createFailure(
            node.nodeId + " is still running a minute after SIGKILL");
      }
    }
  }

  private boolean waitForExit(long deadlineNanos) {
    while (findProcess().isPresent()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
    }
    return true;
  }

  /** Returns the pid and the start time, or the pid alone if the process has exited. */
  private static String identifyProcess(ProcessHandle process) {
    if (!Files.isDirectory(Path.of("/proc/self"))) {
      return process.pid() + " " + process.info().startInstant().map(Instant::toString).orElse("");
    }
    // ProcessHandle reports a zombie as alive, and its start time shifts when the clock is set.
    try {
      String status =
          Files.readString(
              Path.of("/proc/" + process.pid() + "/stat"), StandardCharsets.ISO_8859_1);
      String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
      boolean hasExited = fields[0].equals("Z") && fields[17].equals("1");
      return hasExited ? Long.toString(process.pid()) : process.pid() + " " + fields[19];
    } catch (IOException e) {
      return Long.toString(process.pid());
    }
  }
}
