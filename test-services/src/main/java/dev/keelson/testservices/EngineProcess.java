package dev.keelson.testservices;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The driver program of another engine, which runs until this JVM exits. It reads one JSON request
 * per line, and answers each with one line that has either {@code rows} or an {@code error}.
 */
final class EngineProcess {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final ServiceProcess service;
  private final Process process;

  /** Runs {@code interpreter} with the resource {@code driverName} as its last argument. */
  EngineProcess(String name, List<String> interpreter, String driverName) throws IOException {
    service = new ServiceProcess(name);
    Path driver = service.getDirectory().resolve(driverName);
    Files.write(driver, Resources.toByteArray(Resources.getResource(getClass(), driverName)));
    List<String> command = new ArrayList<>(interpreter);
    command.add(driver.toString());
    process =
        service.startWithPipes(command, Map.of("LC_ALL", "C.UTF-8", "SPARK_LOCAL_IP", "127.0.0.1"));
  }

  /**
   * Runs the resource {@code driverName} in the installed Python environment {@code
   * environmentName}.
   */
  static EngineProcess startPython(String environmentName, String driverName) {
    try {
      return new EngineProcess(
          environmentName,
          List.of(Programs.findCachedFile(environmentName + "/bin/python").toString()),
          driverName);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized List<List<@Nullable String>> sendRequest(Object request) {
    Future<?> timeout =
        CompletableFuture.runAsync(
            service::kill,
            CompletableFuture.delayedExecutor(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    try {
      process.outputWriter(UTF_8).append(MAPPER.writeValueAsString(request)).append('\n').flush();
      String line = process.inputReader(UTF_8).readLine();
      if (line == null) {
        throw service.createFailure(
            "The driver exited or exceeded its timeout of %d s during %s"
                .formatted(REQUEST_TIMEOUT.toSeconds(), request));
      }
      JsonNode response = MAPPER.readTree(line);
      if (response.has("error")) {
        throw new EngineException(response.path("error").asText());
      }
      List<List<@Nullable String>> rows = new ArrayList<>();
      for (JsonNode row : response.path("rows")) {
        List<@Nullable String> values = new ArrayList<>();
        row.forEach(value -> values.add(value.textValue()));
        rows.add(values);
      }
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      timeout.cancel(false);
    }
  }
}
