package dev.keelson.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStores;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** The files that a released build left in its cluster directory and in the external servers. */
record UpgradeFixture(Map<String, byte[]> files) {
  static final String CLUSTER_PREFIX = "cluster/";

  /** A query that had succeeded, with a result too large for the master log. */
  static final String FINISHED_QUERY = "finished_query";

  /** A batch job that had been planned, and whose tasks had not run. */
  static final String UNFINISHED_BATCH = "unfinished_batch";

  /** A deleted stream job that has left the history, so its request id is in a request pack. */
  static final String ARCHIVED_JOB = "archived_job";

  static final String ARCHIVED_SCRIPT =
      InterruptedJobs.declareSource("")
          + "CREATE TABLE copy (k INT) %s; INSERT INTO copy SELECT k FROM scans"
              .formatted(UpgradeJob.formatDeltaOptions(ARCHIVED_JOB));

  static final String LARGE_QUERY =
      "SELECT id, lane, fee, t, REPEAT(CAST(t AS VARCHAR), 200) FROM events WHERE t < TIMESTAMP '2020-01-01 00:03:00' ORDER BY t";
  static final String BATCH_QUERY =
      """
      SELECT k, COUNT(DISTINCT id) AS id_count, SUM(NULLIF(weight, 3) * rate * fee) AS amount
      FROM events JOIN surcharges USING (lane) WHERE t < TIMESTAMP '2020-01-01 00:03:00' GROUP BY k""";

  private static final String OBJECT_PREFIX = "objects/";
  private static final String JOB_ID_PREFIX = "job-ids/";

  static UpgradeFixture readArchive(Path archive) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    try (ZipInputStream input =
        new ZipInputStream(new GZIPInputStream(Files.newInputStream(archive)))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        files.put(entry.getName(), input.readAllBytes());
      }
    }
    return new UpgradeFixture(files);
  }

  static Path getArchivePath(String releaseName) {
    return Path.of("src/test/resources/upgrade", releaseName + ".zip.gz");
  }

  void writeArchive(Path archive) throws IOException {
    Files.createDirectories(requireNonNull(archive.getParent()));
    try (ZipOutputStream output =
        new ZipOutputStream(new GZIPOutputStream(Files.newOutputStream(archive)))) {
      // The many small files compress much better together.
      output.setLevel(0);
      for (Map.Entry<String, byte[]> file : files.entrySet()) {
        output.putNextEntry(new ZipEntry(file.getKey()));
        output.write(file.getValue());
      }
    }
  }

  String getJobId(String requestId) {
    return new String(requireNonNull(files.get(JOB_ID_PREFIX + requestId)), UTF_8);
  }

  void putJobId(String requestId, String jobId) {
    files.put(JOB_ID_PREFIX + requestId, jobId.getBytes(UTF_8));
  }

  void putObjects(ObjectStores store) {
    for (ObjectMetadata object : store.listObjects(UpgradeJob.ROOT_URI)) {
      files.put(
          OBJECT_PREFIX + object.uri().substring(UpgradeJob.ROOT_URI.length() + 1),
          store.readObject(object.uri()).orElseThrow());
    }
  }

  List<String> listObjectUris() {
    return files.keySet().stream()
        .filter(name -> name.startsWith(OBJECT_PREFIX))
        .map(UpgradeFixture::getObjectUri)
        .toList();
  }

  private static String getObjectUri(String fileName) {
    return UpgradeJob.ROOT_URI + "/" + fileName.substring(OBJECT_PREFIX.length());
  }

  void extractObjects(ObjectStores store) {
    ParallelRequests.runInParallel(
        files.keySet().stream().filter(name -> name.startsWith(OBJECT_PREFIX)).toList(),
        name -> store.writeObject(getObjectUri(name), requireNonNull(files.get(name))));
  }

  void putCluster(Path directory) throws IOException {
    for (String name : List.of("cluster.json", "credentials", "nodes/master-1")) {
      try (Stream<Path> paths = Files.walk(directory.resolve(name))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          files.put(CLUSTER_PREFIX + directory.relativize(file), Files.readAllBytes(file));
        }
      }
    }
  }

  void extractFiles(String prefix, Path directory) throws IOException {
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      if (file.getKey().startsWith(prefix)) {
        Path path = directory.resolve(file.getKey().substring(prefix.length()));
        Files.createDirectories(requireNonNull(path.getParent()));
        Files.write(path, file.getValue());
      }
    }
  }

  /**
   * Imports the fixture into {@code services}, and starts this build on it in {@code directory}.
   */
  ProcessCluster startCluster(Path directory, UpgradeServices services) throws Exception {

    services.importFiles(files);
    extractCluster(directory);
    ClusterSettings settings = LocalCluster.open(directory).getDefinition().settings();

    return new ProcessCluster(
        directory, settings, ProxyNetwork.Scope.NO_LINKS, services.getNodeEnvironment());
  }

  /** Writes the cluster directory, with free ports in place of those that the release used. */
  void extractCluster(Path directory) throws IOException {
    extractFiles(CLUSTER_PREFIX, directory);
    Path definition = directory.resolve("cluster.json");
    Files.writeString(
        definition,
        Pattern.compile("([pP]ort\"\\s*:\\s*)[1-9]\\d*")
            .matcher(Files.readString(definition))
            .replaceAll(port -> port.group(1) + LoopbackPorts.findFreePort()));
  }
}
