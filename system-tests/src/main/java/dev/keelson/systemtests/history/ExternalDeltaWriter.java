package dev.keelson.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.keelson.api.client.ApiJson;
import dev.keelson.storage.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Writes the ledger as another engine would: with DuckDB and the Delta protocol's optimistic
 * concurrency control, and without Keelson's connector. The table must exist. One thread uses an
 * instance.
 */
final class ExternalDeltaWriter implements AutoCloseable {
  private final ObjectStore store;
  private final String tableUri;
  private final Path temporaryDirectory;
  private final Connection duckDb;
  private final Set<String> livePaths = new HashSet<>();
  private long nextVersion;

  private enum Operation {
    WRITE,
    UPDATE,
    OPTIMIZE
  }

  ExternalDeltaWriter(ObjectStore store, String tableUri, Path temporaryDirectory)
      throws SQLException {
    this.store = store;
    this.tableUri = tableUri;
    this.temporaryDirectory = temporaryDirectory;
    duckDb = DeltaReader.openDuckDb();
  }

  /** Returns the data files of the latest version. */
  Set<String> listLivePaths() throws IOException {
    for (Optional<byte[]> commit = store.readObject(getNextCommitUri());
        commit.isPresent();
        commit = store.readObject(getNextCommitUri())) {
      for (JsonNode action : DeltaReader.parseActions(commit.get())) {
        if (action.has("add")) {
          livePaths.add(action.at("/add/path").asText());
        } else if (action.has("remove")) {
          livePaths.remove(action.at("/remove/path").asText());
        }
      }
      nextVersion++;
    }
    return Set.copyOf(livePaths);
  }

  boolean tryAppendRows(long number) throws IOException, SQLException {
    return tryCommit(Operation.WRITE, Set.of(), _ -> LedgerRow.createAppendQuery(number));
  }

  boolean tryRewriteRows(long number, Set<String> paths) throws IOException, SQLException {
    return tryCommit(
        Operation.UPDATE, paths, source -> LedgerRow.createRewriteQuery(number, source));
  }

  void compactFiles(Set<String> paths) throws IOException, SQLException {
    tryCommit(Operation.OPTIMIZE, paths, source -> "SELECT * FROM " + source);
  }

  @Override
  public void close() throws SQLException {
    duckDb.close();
  }

  /**
   * Replaces {@code inputPaths} by the result of a query. Returns false if another writer has
   * removed one of them.
   */
  private boolean tryCommit(
      Operation operation, Set<String> inputPaths, UnaryOperator<String> queryFactory)
      throws IOException, SQLException {
    byte[] content = createDataFile(inputPaths, queryFactory);
    String path = "part-%s.parquet".formatted(UUID.randomUUID());
    store.writeObject(tableUri + "/" + path, content);
    byte[] commit = formatCommit(operation, inputPaths, path, content.length).getBytes(UTF_8);
    while (listLivePaths().containsAll(inputPaths)) {
      if (store.putIfAbsent(getNextCommitUri(), commit)) {
        return true;
      }
    }
    return false;
  }

  private byte[] createDataFile(Set<String> inputPaths, UnaryOperator<String> queryFactory)
      throws IOException, SQLException {
    Path directory = Files.createTempDirectory(temporaryDirectory, "external-writer");
    try (Statement statement = duckDb.createStatement()) {
      for (String path : inputPaths) {
        String uri = tableUri + "/" + URI.create(path).getPath();
        Files.write(
            Files.createTempFile(directory, "input", ".parquet"),
            store.readObject(uri).orElseThrow(() -> new IOException(uri + " does not exist")));
      }
      String escapedDirectory = directory.toString().replace("'", "''");
      statement.execute(
          "COPY (SELECT CAST(COLUMNS(*) AS BIGINT) FROM (%s) t (%s)) TO '%s/output.parquet'"
              .formatted(
                  queryFactory.apply("read_parquet('%s/input*')".formatted(escapedDirectory)),
                  String.join(", ", LedgerRow.COLUMNS),
                  escapedDirectory));
      return Files.readAllBytes(directory.resolve("output.parquet"));
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static String formatCommit(
      Operation operation, Set<String> removedPaths, String addedPath, long addedBytes) {
    long timeMillis = System.currentTimeMillis();
    boolean changesData = operation != Operation.OPTIMIZE;
    List<Map<String, ?>> actions = new ArrayList<>();
    actions.add(
        Map.of(
            "commitInfo",
            Map.of(
                "timestamp",
                timeMillis,
                "operation",
                operation.name(),
                "isBlindAppend",
                operation == Operation.WRITE,
                "engineInfo",
                "External")));
    actions.add(
        Map.of(
            "add",
            Map.of(
                "path",
                addedPath,
                "partitionValues",
                Map.of(),
                "size",
                addedBytes,
                "modificationTime",
                timeMillis,
                "dataChange",
                changesData)));
    for (String path : removedPaths) {
      actions.add(
          Map.of(
              "remove",
              Map.of("path", path, "deletionTimestamp", timeMillis, "dataChange", changesData)));
    }
    return actions.stream()
        .map(action -> ApiJson.format(action) + "\n")
        .collect(Collectors.joining());
  }

  private String getNextCommitUri() {
    return DeltaReader.getCommitUri(tableUri, nextVersion);
  }
}
