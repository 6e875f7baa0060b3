package dev.keelson.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.api.client.ApiJson;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;

/** Replays a Delta log, records every version, and reads the data files with DuckDB. */
final class DeltaReader extends SinkReader {
  private final Connection duckDb;
  private final Path temporaryFile;
  private final Map<String, List<double[]>> rowsByPath = new HashMap<>();
  private long nextVersion;
  private long previousStartMicros;

  DeltaReader(
      History history, SinkTable table, Services services, String clusterId, Path temporaryFile)
      throws SQLException {
    super(history, table, services, clusterId);
    this.temporaryFile = temporaryFile;
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "autoinstall_known_extensions", "false",
            "enable_external_file_cache", "false",
            "threads", "1"));
    duckDb = DriverManager.getConnection("jdbc:duckdb:", properties);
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

  private List<double[]> listRows() {
    return rowsByPath.values().stream().flatMap(List::stream).toList();
  }

  private boolean applyNextVersion() throws IOException, SQLException {
    Optional<byte[]> commit =
        services
            .store()
            .readObject("%s/_delta_log/%020d.json".formatted(table.location(), nextVersion));
    if (commit.isEmpty()) {
      return false;
    }
    for (String line : new String(commit.get(), UTF_8).lines().toList()) {
      JsonNode action = ApiJson.decode(line.getBytes(UTF_8), JsonNode.class);
      if (action.has("add")) {
        String path = action.at("/add/path").asText();
        rowsByPath.put(path, readDataFile(path));
      } else if (action.has("remove")) {
        rowsByPath.remove(action.at("/remove/path").asText());
      } else if (action.at("/txn/appId").asText().equals("keelson/v1/epoch/" + clusterId)) {
        recordEpoch(action.at("/txn/version").asLong());
      }
    }
    nextVersion++;
    return true;
  }

  private List<double[]> readDataFile(String path) throws IOException, SQLException {
    String uri = table.location() + "/" + URI.create(path).getPath();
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
