package dev.keelson.cli.cluster;

import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.cli.error.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;

/** The content of a local cluster's {@code cluster.json}. */
public record ClusterDefinition(
    int formatVersion, ClusterSettings settings, List<NodeDefinition> nodes) {
  private static final int FORMAT_VERSION = 1;
  static final String FILE_NAME = "cluster.json";

  // Below the ephemeral range, so that no outgoing connection takes the port of a restarting
  // master.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;
  private static final int MIN_PORT_COUNT = 1_000;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  // The UDP ports with the numbers of the chosen TCP ports. They keep a concurrently created
  // cluster from choosing a port that a master has not bound yet.
  private static final List<DatagramSocket> portReservations = new CopyOnWriteArrayList<>();

  /** Creates a definition with free ports for the masters. */
  static ClusterDefinition create(ClusterSettings settings) {
    Iterator<Integer> ports =
        new SplittableRandom()
            .ints(MIN_PORT, findPortLimit())
            .distinct()
            .filter(ClusterDefinition::reservePort)
            .limit(2L * settings.masterCount())
            .iterator();
    List<NodeDefinition> masters = new ArrayList<>();
    for (int number = 1; number <= settings.masterCount(); number++) {
      masters.add(
          new NodeDefinition(
              "master-" + number, NodeStatus.MASTER_ROLE, null, ports.next(), ports.next()));
    }
    return addWorkers(masters, settings);
  }

  /** Returns {@link #MAX_PORT}, or less if this machine's ephemeral range starts below it. */
  private static int findPortLimit() {
    try (BufferedReader reader = Files.newBufferedReader(EPHEMERAL_RANGE_FILE)) {
      int firstPort = Integer.parseInt(String.valueOf(reader.readLine()).replaceFirst("\\s.*", ""));
      return firstPort < MIN_PORT + MIN_PORT_COUNT ? MAX_PORT : Math.min(firstPort, MAX_PORT);
    } catch (IOException | NumberFormatException _) {
      return MAX_PORT;
    }
  }

  /** Returns the definition with the same masters, and workers as in {@code newSettings}. */
  ClusterDefinition changeSettings(ClusterSettings newSettings) {
    if (newSettings.masterCount() != settings.masterCount()
        || !Objects.equals(newSettings.storageUri(), settings.storageUri())) {
      throw CommandException.createUsageError(
          "The cluster was created with --masters %d and %s, which cannot change; use another directory"
              .formatted(
                  settings.masterCount(),
                  settings.storageUri() == null
                      ? "the default storage"
                      : "--storage " + settings.storageUri()));
    }
    return addWorkers(listMasters(), newSettings);
  }

  static Optional<ClusterDefinition> read(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    byte[] content = Files.readAllBytes(file);
    try {
      int version = ApiJson.decode(content, Header.class).formatVersion();
      if (version != FORMAT_VERSION) {
        throw CommandException.createFailure(
            "%s has format version %d; expected %d".formatted(file, version, FORMAT_VERSION));
      }
      return Optional.of(ApiJson.decode(content, ClusterDefinition.class));
    } catch (IOException e) {
      throw new IOException(
          "%s is not a cluster definition: %s".formatted(file, e.getMessage()), e);
    }
  }

  void write(Path directory) throws IOException {
    Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
    Files.write(
        temporaryFile,
        ApiJson.encode(this),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  public List<NodeDefinition> listMasters() {
    return nodes.stream().filter(NodeDefinition::hasMasterRole).toList();
  }

  public List<NodeDefinition> listWorkers() {
    return nodes.stream().filter(node -> !node.hasMasterRole()).toList();
  }

  private static ClusterDefinition addWorkers(
      List<NodeDefinition> masters, ClusterSettings settings) {
    List<NodeDefinition> nodes = new ArrayList<>(masters);
    for (int index = 0; index < settings.workerCount(); index++) {
      nodes.add(
          new NodeDefinition(
              "worker-" + (index + 1),
              NodeStatus.WORKER_ROLE,
              "rack-" + (index % settings.rackCount() + 1),
              0,
              0));
    }
    return new ClusterDefinition(FORMAT_VERSION, settings, nodes);
  }

  private static boolean reservePort(int port) {
    try {
      portReservations.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return true;
    } catch (BindException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  record Header(int formatVersion) {}
}
