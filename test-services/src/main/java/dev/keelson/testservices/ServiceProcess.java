package dev.keelson.testservices;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A server process whose files live in a temporary directory that {@link #close} deletes. */
final class ServiceProcess implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  /** Succeeds when the server accepts requests, and throws until then. */
  interface ReadinessProbe {
    void check() throws Exception;
  }

  private final String name;
  private final Path directory;
  private final Thread shutdownHook = new Thread(this::release);
  private volatile @Nullable Process process;

  ServiceProcess(String name) throws IOException {
    this.name = name;
    this.directory = Files.createTempDirectory("keelson-" + name + "-");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  Path getDirectory() {
    return directory;
  }

  /** Runs a set-up command to its end. */
  void runCommand(List<String> command) throws IOException {
    if (launch(command, Map.of()).onExit().join().exitValue() != 0) {
      throw createFailure(command + " failed");
    }
  }

  /** Starts the server and returns when {@code probe} succeeds. */
  void start(List<String> command, Map<String, String> environment, ReadinessProbe probe)
      throws IOException {
    Process started = launch(command, environment);
    process = started;
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      try {
        probe.check();
        return;
      } catch (Exception e) {
        if (!started.isAlive() || System.nanoTime() - deadlineNanos > 0) {
          throw createFailure("%s did not start: %s".formatted(name, e));
        }
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    }
  }

  /** Starts a server that the caller talks to through its standard input and output. */
  Process startWithPipes(List<String> command, Map<String, String> environment) throws IOException {
    Process started =
        createBuilder(command, environment).redirectError(getLogFile().toFile()).start();
    process = started;
    return started;
  }

  boolean isAlive() {
    Process running = process;
    return running != null && running.isAlive();
  }

  /** Kills the server and its child processes, and keeps its files. */
  void kill() {
    Process running = process;
    if (running != null) {
      List<ProcessHandle> descendants = running.descendants().toList();
      running.destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
      running.onExit().join();
    }
  }

  /** Sends a signal such as {@code STOP}. It has no effect on a server that has exited. */
  void sendSignal(String signalName) throws IOException {
    Process running = process;
    if (running != null && running.isAlive()) {
      ProcessSignals.sendSignal(signalName, List.of(running.toHandle()));
    }
  }

  void pauseProcess() throws IOException {
    Process running = process;
    if (running != null && running.isAlive()) {
      ProcessSignals.pauseProcesses(List.of(running.toHandle()));
    }
  }

  private Process launch(List<String> command, Map<String, String> environment) throws IOException {
    return createBuilder(command, environment)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
        .start();
  }

  private ProcessBuilder createBuilder(List<String> command, Map<String, String> environment) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().putAll(environment);
    return builder;
  }

  private Path getLogFile() {
    return directory.resolve("server.log");
  }

  IOException createFailure(String message) throws IOException {
    return new IOException(message + "\n" + Files.readString(getLogFile()));
  }

  private void release() {
    kill();
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    release();
  }
}
