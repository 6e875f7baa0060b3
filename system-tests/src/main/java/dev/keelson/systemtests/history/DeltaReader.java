package dev.keelson.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.api.client.ApiJson;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.FileRemoval;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;

/** Replays a Delta log, records every version, and reads the data files with DuckDB. */
final class DeltaReader extends SinkReader {
  private final Connection duckDb;
  private final Path temporaryFile;
  private final Map<String, List<double[]>> rowsByUri = new HashMap<>();
  private final DeltaFileAuditor auditor;
  private long nextVersion;
  private long previousStartMicros;

  DeltaReader(
      History history, SinkTable table, Services services, String clusterId, Path temporaryFile)
      throws SQLException {
    super(history, table, services, clusterId);
    this.temporaryFile = temporaryFile;
    auditor =
        new DeltaFileAuditor(
            table.hasDefaultRetention()
                ? DeltaFileAuditor.DEFAULT_RETENTION
                : DeltaFileAuditor.RETENTION);
    duckDb = openDuckDb();
  }

  static Connection openDuckDb() throws SQLException {
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "autoinstall_known_extensions", "false",
            "enable_external_file_cache", "false",
            "threads", "1"));
    return DriverManager.getConnection("jdbc:duckdb:", properties);
  }

  static String getCommitUri(String tableUri, long version) {
    return "%s/_delta_log/%020d.json".formatted(tableUri, version);
  }

  static List<JsonNode> parseActions(byte[] commit) throws IOException {
    List<JsonNode> actions = new ArrayList<>();
    for (String line : new String(commit, UTF_8).lines().toList()) {
      actions.add(ApiJson.decode(line.getBytes(UTF_8), JsonNode.class));
    }
    return actions;
  }

  @Override
  void readTable() throws IOException, SQLException {
    long startMicros = history.getTimeMicros();
    try {
      while (applyNextVersion()) {
        // The previous call did not find this version, so it was the latest at some time since.
        recordRows(previousStartMicros, listRows());
      }
    } catch (KeelsonException e) {
      if (e.getErrorCode() == ErrorCode.SERVICE_UNAVAILABLE) {
        return;
      }
      throw e;
    }
    recordRows(startMicros, listRows());
    previousStartMicros = startMicros;
  }

  /** Records which files are stored. No job may be writing the table. */
  void auditFiles() {
    Set<String> storedUris =
        services.store().listObjects(table.location()).stream()
            .map(ObjectMetadata::uri)
            .collect(Collectors.toSet());
    history.addEvent(
        auditor.auditFiles(table.name(), rowsByUri.keySet(), storedUris, history.getTimeMicros()));
  }

  private List<double[]> listRows() {
    return rowsByUri.values().stream().flatMap(List::stream).toList();
  }

  private boolean applyNextVersion() throws IOException, SQLException {
    Optional<byte[]> commit =
        services.store().readObject(getCommitUri(table.location(), nextVersion));
    if (commit.isEmpty()) {
      return false;
    }
    Map<String, Long> transactionVersions = new HashMap<>();
    String operation = "";
    boolean removesFiles = false;
    for (JsonNode action : parseActions(commit.get())) {
      if (action.has("add")) {
        String uri = resolvePath(action.at("/add/path"));
        rowsByUri.put(uri, readDataFile(uri));
      } else if (action.has("remove")) {
        String uri = resolvePath(action.at("/remove/path"));
        rowsByUri.remove(uri);
        removesFiles = true;
        auditor.addRemoval(uri, history.getTimeMicros());
      } else if (action.has("txn")) {
        transactionVersions.put(
            action.at("/txn/appId").asText(), action.at("/txn/version").asLong());
      } else if (action.has("commitInfo")) {
        operation =
            action.at("/commitInfo/engineInfo").asText()
                + " "
                + action.at("/commitInfo/operation").asText();
      }
    }
    Long epoch = transactionVersions.get("keelson/v1/epoch/" + clusterId);
    if (epoch != null) {
      recordToken(epoch, transactionVersions.getOrDefault("keelson/v1/attempt/" + clusterId, 0L));
    }
    if (removesFiles && table.getContent() == Content.LEDGER) {
      history.addEvent(new FileRemoval(previousStartMicros, history.getTimeMicros(), operation));
    }
    nextVersion++;
    auditor.addVersion(history.getTimeMicros());
    return true;
  }

  private String resolvePath(JsonNode path) {
    return table.location() + "/" + URI.create(path.asText()).getPath();
  }

  private List<double[]> readDataFile(String uri) throws IOException, SQLException {
    Files.write(
        temporaryFile,
        services
            .store()
            .readObject(uri)
            .orElseThrow(
                () ->
                    new IOException(
                        "%s of version %d does not exist".formatted(uri, nextVersion))));
    return queryRows(
        duckDb, "read_parquet('%s')".formatted(temporaryFile.toString().replace("'", "''")));
  }

  @Override
  public void close() throws SQLException {
    duckDb.close();
  }
}
