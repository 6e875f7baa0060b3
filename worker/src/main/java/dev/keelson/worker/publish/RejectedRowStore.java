package dev.keelson.worker.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.api.client.ApiJson;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.RejectedRowList;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.RejectedRowHandler;
import dev.keelson.storage.ObjectStore;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps rejected rows in storage, so that they survive a publisher that dies between the commit
 * that omits them and the commit to the dead-letter table.
 *
 * <p>Invariant: once a table holds a commit, the commit's list with the highest token has the rows
 * that it omits, and no list means none. A publisher writes its list after it has fenced the table
 * and before it applies the commit, and writes none if the table holds the commit already.
 */
final class RejectedRowStore {
  private final ConnectorContext context;
  private final ObjectStore store;
  private final String listName;
  // The sinks to which this publisher has published. No other has tried their following commits.
  private final BitSet publishedSinks = new BitSet();
  private final Map<Integer, String> lastDirectoriesBySinkIndex = new HashMap<>();

  RejectedRowStore(ConnectorContext context, FencingToken token) {
    this.context = context;
    store = context.objectStore();
    listName = "%020d-%020d".formatted(token.epoch(), token.attempt());
  }

  /** Returns the handler for this publisher's attempt to publish the request's commit to a sink. */
  RejectedRowHandler createHandler(PublishRequest request, int sinkIndex) {
    // The log records a publication before the next one starts, so nothing repeats the previous
    // one.
    Optional.ofNullable(lastDirectoriesBySinkIndex.remove(sinkIndex))
        .ifPresent(uri -> store.deleteDirectory(uri, Set.of()));
    String directoryUri = getDirectoryUri(request, sinkIndex);
    if (!publishedSinks.get(sinkIndex)) {
      publishedSinks.set(sinkIndex);
      lastDirectoriesBySinkIndex.put(sinkIndex, directoryUri);
    }
    return rows -> {
      // An empty list is needed only to supersede that of an earlier publisher.
      if (!rows.isEmpty() || lastDirectoriesBySinkIndex.containsKey(sinkIndex)) {
        lastDirectoriesBySinkIndex.put(sinkIndex, directoryUri);
        writeList(directoryUri, rows);
      }
    };
  }

  /** Returns the rows that a published commit omits, whichever publisher applied it. */
  List<RejectedRow> readRejectedRows(PublishRequest request, int sinkIndex) {
    if (request.getPublishedSinkIndexesList().contains(sinkIndex)) {
      lastDirectoriesBySinkIndex.put(sinkIndex, getDirectoryUri(request, sinkIndex));
    }
    return Optional.ofNullable(lastDirectoriesBySinkIndex.get(sinkIndex))
        .map(this::readLastList)
        .orElse(List.of());
  }

  private String getDirectoryUri(PublishRequest request, int sinkIndex) {
    return "%s/rejected-rows/%d-%d"
        .formatted(
            context.getJobDirectory(request.getJobId()), request.getCheckpointId(), sinkIndex);
  }

  /** Writes {@code rows} as JSON lines to a file that is never deleted, and returns its URI. */
  String writeSkippedRows(PublishRequest request, String name, List<RejectedRow> rows) {
    String uri =
        "%s/skipped-rows/%s/checkpoint-%d-%s.json"
            .formatted(context.storageUri(), request.getOwnerId(), request.getCheckpointId(), name);
    store.writeObject(
        uri,
        rows.stream()
            .map(row -> ApiJson.format(row) + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8));
    return uri;
  }

  private void writeList(String directoryUri, List<RejectedRow> rows) {
    RejectedRowList.Builder list = RejectedRowList.newBuilder();
    rows.forEach(row -> list.addRowsBuilder().setContent(row.content()).setReason(row.reason()));
    store.writeObject(directoryUri + "/" + listName, list.build().toByteArray());
  }

  private List<RejectedRow> readLastList(String directoryUri) {
    return StoredMessages.readLastMessage(store, directoryUri, RejectedRowList.parser()).stream()
        .flatMap(list -> list.getRowsList().stream())
        .map(row -> new RejectedRow(row.getContent(), row.getReason()))
        .toList();
  }
}
