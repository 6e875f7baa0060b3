package dev.keelson.cli.cluster;

import dev.keelson.cli.error.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses a local cluster that the limits of this Linux host cannot hold, and names the limit. */
final class HostLimits {
  private static final int THREADS_PER_NODE = 30;

  /** A worker has a connection to and from every other worker, and open jars and data files. */
  private static final int DESCRIPTORS_PER_PEER = 2;

  private static final int BASE_DESCRIPTOR_COUNT = 400;

  /** The resident size of an idle node. Busy workers grow to their memory limit. */
  private static final long IDLE_NODE_KIBIBYTES = 100 << 10;

  private HostLimits() {}

  static void checkCapacity(ClusterSettings settings, int startingNodeCount) {
    long threadCount = (long) startingNodeCount * (THREADS_PER_NODE + settings.slotCount());
    long descriptorCount =
        BASE_DESCRIPTOR_COUNT + (long) DESCRIPTORS_PER_PEER * settings.workerCount();
    checkLimit(
        "the open file limit (ulimit -Hn)",
        "/proc/self/limits",
        "Max open files\\s+\\S+\\s+(\\d+)",
        descriptorCount);
    checkLimit(
        "the process limit (ulimit -u)",
        "/proc/self/limits",
        "Max processes\\s+(\\d+)",
        threadCount);
    checkLimit("the control group's pids.max", "/sys/fs/cgroup/pids.max", "(\\d+)", threadCount);
    checkLimit("kernel.pid_max", "/proc/sys/kernel/pid_max", "(\\d+)", threadCount);
    checkLimit("kernel.threads-max", "/proc/sys/kernel/threads-max", "(\\d+)", threadCount);
    checkLimit(
        "fs.file-max",
        "/proc/sys/fs/file-max",
        "^(\\d{1,18})$",
        descriptorCount * startingNodeCount);
    checkLimit(
        "the available memory in KiB (MemAvailable)",
        "/proc/meminfo",
        "MemAvailable:\\s+(\\d+)",
        IDLE_NODE_KIBIBYTES * startingNodeCount);
    checkLimit(
        "the control group's memory.max",
        "/sys/fs/cgroup/memory.max",
        "(\\d+)",
        (IDLE_NODE_KIBIBYTES << 10) * startingNodeCount);
    checkLimit(
        "fs.epoll.max_user_watches",
        "/proc/sys/fs/epoll/max_user_watches",
        "(\\d+)",
        (long) DESCRIPTORS_PER_PEER * settings.workerCount() * startingNodeCount);
  }

  /** A limit that {@code file} does not state is treated as absent. */
  static void checkLimit(String name, String file, String valuePattern, long requiredValue) {
    String content;
    try (Stream<String> lines = Files.lines(Path.of(file))) {
      content = lines.collect(Collectors.joining("\n"));
    } catch (IOException | UncheckedIOException e) {
      return;
    }
    Matcher matcher = Pattern.compile(valuePattern).matcher(content);
    if (matcher.find() && Long.parseLong(matcher.group(1)) < requiredValue) {
      throw CommandException.createFailure(
          "On this host %s is %s; the cluster needs at least %d"
              .formatted(name, matcher.group(1), requiredValue));
    }
  }
}
