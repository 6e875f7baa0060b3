package dev.keelson.distribution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.testservices.KubernetesServer;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Runs pods as local processes from the unpacked image. Each pod gets its own loopback address,
 * which also replaces the wildcard address, and a directory for each volume.
 */
final class PodRunner implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final KubernetesServer server;
  private final Path directory;
  private final String entrypoint;
  private final String addressPrefix =
      "127.%d.%d."
          .formatted(
              ThreadLocalRandom.current().nextInt(1, 255),
              ThreadLocalRandom.current().nextInt(256));
  private final Map<String, String> addressesByPodName = new LinkedHashMap<>();
  private final Map<String, Process> processesByPodName = new LinkedHashMap<>();

  PodRunner(KubernetesServer server, Path imageFile, Path directory) throws IOException {
    this.server = server;
    this.directory = directory;
    Path image = Files.createDirectory(directory.resolve("image"));
    runProcess(new ProcessBuilder("tar", "-xf", imageFile.toString(), "-C", image.toString()));
    JsonNode manifest = JSON.readTree(image.resolve("manifest.json").toFile()).get(0);
    for (JsonNode layer : manifest.get("Layers")) {
      runProcess(new ProcessBuilder("tar", "-xf", layer.asText()).directory(image.toFile()));
    }
    entrypoint =
        image
            + JSON.readTree(image.resolve(manifest.get("Config").asText()).toFile())
                .at("/config/Entrypoint/0")
                .asText();
  }

  List<JsonNode> listObjects(String kind) throws IOException {
    return JSON.readTree(server.runClient("kubectl", "get", kind, "-o", "json"))
        .get("items")
        .valueStream()
        .toList();
  }

  static String getName(JsonNode object) {
    return object.at("/metadata/name").asText();
  }

  String getAddress(JsonNode pod) {
    return addressesByPodName.computeIfAbsent(
        getName(pod), _ -> addressPrefix + (addressesByPodName.size() + 1));
  }

  Process getProcess(JsonNode pod) {
    return processesByPodName.get(getName(pod));
  }

  /**
   * Resolves the name of each service to the first pod that it selects, and starts {@code pods}.
   */
  void startPods(List<JsonNode> pods) throws IOException {
    List<String> hosts =
        new ArrayList<>(List.of("127.0.0.1 localhost " + InetAddress.getLocalHost().getHostName()));
    for (JsonNode service : listObjects("services")) {
      JsonNode selector = service.at("/spec/selector");
      pods.stream()
          .filter(
              pod ->
                  !selector.isEmpty()
                      && pod.at("/metadata/labels").properties().containsAll(selector.properties()))
          .findFirst()
          .ifPresent(
              pod -> hosts.add("%s %s.default.svc".formatted(getAddress(pod), getName(service))));
    }
    pods.forEach(
        pod -> hosts.add("%s %s-pod.default.svc".formatted(getAddress(pod), getName(pod))));
    Files.write(directory.resolve("hosts"), hosts);
    for (JsonNode pod : pods) {
      startPod(pod);
    }
  }

  void startPod(JsonNode pod) throws IOException {
    String name = getName(pod);
    JsonNode container = pod.at("/spec/containers/0");
    ProcessBuilder builder = createBuilder();
    container
        .get("args")
        .forEach(
            argument ->
                builder
                    .command()
                    .add(argument.asText().replace("0.0.0.0", name + "-pod.default.svc")));
    Map<String, String> fields =
        Map.of(
            "metadata.name",
            name,
            "status.podIP",
            getAddress(pod),
            "spec.nodeName",
            "node-of-" + name);
    for (JsonNode variable : container.get("env")) {
      String value = fields.get(variable.at("/valueFrom/fieldRef/fieldPath").asText());
      builder
          .command()
          .replaceAll(
              argument ->
                  argument.replace("$(%s)".formatted(variable.get("name").asText()), value));
    }
    for (JsonNode volume : pod.at("/spec/volumes")) {
      createVolume(volume, directory.resolve(name, volume.get("name").asText()));
    }
    for (JsonNode mount : container.get("volumeMounts")) {
      String mountPath = "=" + mount.get("mountPath").asText();
      builder
          .command()
          .replaceAll(argument -> argument.replace(mountPath, "=" + mount.get("name").asText()));
    }
    processesByPodName.put(
        name,
        builder
            .directory(directory.resolve(name).toFile())
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(name + ".log").toFile()))
            .start());
  }

  private void createVolume(JsonNode volume, Path volumeDirectory) throws IOException {
    Files.createDirectories(volumeDirectory);
    JsonNode secret = volume.path("secret");
    if (secret.isMissingNode()) {
      return;
    }
    List<String> keys = secret.path("items").findValuesAsText("key");
    String content =
        server.runClient(
            "kubectl",
            "get",
            "secret",
            secret.get("secretName").asText(),
            "-o",
            "jsonpath={.data}");
    for (Map.Entry<String, JsonNode> file : JSON.readTree(content).properties()) {
      if (keys.isEmpty() || keys.contains(file.getKey())) {
        Files.write(volumeDirectory.resolve(file.getKey()), file.getValue().binaryValue());
      }
    }
  }

  /** Runs the image's entrypoint to its end, and returns all that it prints. */
  String runCommand(Map<String, String> environment, String... arguments) throws IOException {
    ProcessBuilder builder = createBuilder();
    builder.command().addAll(List.of(arguments));
    builder.environment().putAll(environment);
    return runProcess(builder);
  }

  private ProcessBuilder createBuilder() {
    ProcessBuilder builder =
        new ProcessBuilder(entrypoint).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder
        .environment()
        .put("JDK_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + directory.resolve("hosts"));
    return builder;
  }

  static String runProcess(ProcessBuilder builder) throws IOException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue())
        .as("%s: %s", builder.command(), output)
        .isZero();
    return output;
  }

  @Override
  public void close() {
    processesByPodName.values().forEach(process -> process.destroyForcibly().onExit().join());
  }
}
