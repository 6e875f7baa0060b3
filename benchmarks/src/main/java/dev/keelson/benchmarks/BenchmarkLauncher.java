package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.cli.KeelsonCommand;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/** Runs a benchmark's command with the parsing rules and exit statuses of {@code keelson}. */
public final class BenchmarkLauncher {
  private BenchmarkLauncher() {}

  /** Exits the process. An error is printed with its stack trace. */
  public static void runCommand(Callable<Integer> command, String[] arguments) {
    System.exit(
        KeelsonCommand.execute(
            new CommandLine(command),
            () -> true,
            new PrintWriter(System.out, true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            arguments));
  }
}
