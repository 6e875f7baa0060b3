package dev.keelson.master.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import dev.keelson.testservices.LoopbackPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the append latencies of journal/raft.md, measured on three member processes. */
public final class AppendLatencyBenchmark {
  private static final int MEMBER_COUNT = 3;
  private static final int RECORD_BYTES = 4096;

  private AppendLatencyBenchmark() {}

  /** Without arguments, starts the members and waits for the one that leads and measures. */
  public static void main(String[] arguments) throws Exception {
    if (arguments.length > 0) {
      runMember(
          Path.of(arguments[0]),
          Integer.parseInt(arguments[1]),
          Stream.of(arguments[2].split(",")).map(RaftMember::parse).toList());
      return;
    }
    Path directory = Files.createTempDirectory("append-latency");
    String members =
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(index -> "m%d=127.0.0.1:%d".formatted(index, LoopbackPorts.findFreePort()))
            .collect(Collectors.joining(","));
    List<Process> processes = new ArrayList<>();
    try {
      for (int index = 0; index < MEMBER_COUNT; index++) {
        processes.add(
            new ProcessBuilder(
                    ProcessHandle.current().info().command().orElseThrow(),
                    "-cp",
                    System.getProperty("java.class.path"),
                    AppendLatencyBenchmark.class.getName(),
                    directory.resolve("m" + index).toString(),
                    Integer.toString(index),
                    members)
                .inheritIO()
                .start());
      }
      CompletableFuture.anyOf(
              processes.stream().map(Process::onExit).toArray(CompletableFuture[]::new))
          .join();
    } finally {
      processes.forEach(process -> process.destroyForcibly().onExit().join());
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void runMember(Path directory, int index, List<RaftMember> members)
      throws Exception {
    TestMember member = new TestMember(members.get(index), members, directory, false, 2048);
    while (member.leaderLog.isEmpty()) {
      Thread.sleep(5);
    }
    LeaderLog log = member.leaderLog.get();
    measureAppends("first, 10 ms apart", log, 150, 10);
    measureAppends("consecutive", log, 3000, 0);
    measureAppends("warm, 10 ms apart", log, 300, 10);
    System.exit(0);
  }

  private static void measureAppends(String name, LeaderLog log, int appendCount, long gapMillis)
      throws Exception {
    ByteString record = ByteString.copyFromUtf8("x".repeat(RECORD_BYTES));
    double[] latenciesMillis = new double[appendCount];
    for (int index = 0; index < appendCount; index++) {
      Thread.sleep(gapMillis);
      long startNanos = System.nanoTime();
      log.append(record).get();
      latenciesMillis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(latenciesMillis);
    System.out.printf(
        "%-19s median %.2f ms, mean %.2f ms, p99 %.1f ms, max %.1f ms%n",
        name,
        latenciesMillis[appendCount / 2],
        Arrays.stream(latenciesMillis).average().orElseThrow(),
        latenciesMillis[appendCount * 99 / 100],
        latenciesMillis[appendCount - 1]);
  }
}
