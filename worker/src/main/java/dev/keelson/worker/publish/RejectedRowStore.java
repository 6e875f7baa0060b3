package dev.keelson.worker.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.api.client.ApiJson;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.RejectedRowList;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.RejectedRowHandler;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Keeps rejected rows in storage, so that they survive a publisher that dies between the commit
 * that omits them and the commit to the dead-letter table.
 *
 * <p>Invariant: once a table holds a commit, the commit's list with the highest token has the rows
 * that it omits, and no list means none. A publisher writes its list after it has fenced the table
 * and before it applies the commit, and writes none if the table holds the commit already.
 */
final class RejectedRowStore {
  private static final int READ_BUFFER_BYTES = 1 << 20;

  private final ConnectorContext context;
  private final ObjectStore store;
  private final String listName;
  // The sinks to which this publisher has published. No other has tried their following commits.
  private final Set<Integer> publishedSinkIndexes = ConcurrentHashMap.newKeySet();
  private final Map<Integer, String> lastDirectoriesBySinkIndex = new ConcurrentHashMap<>();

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
    if (publishedSinkIndexes.add(sinkIndex)) {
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

  /**
   * Adds to {@code output} the rows that a published commit omits, whichever publisher applied it.
   */
  void readRejectedRows(PublishRequest request, int sinkIndex, RejectedRows output) {
    if (request.getPublishedSinkIndexesList().contains(sinkIndex)) {
      lastDirectoriesBySinkIndex.put(sinkIndex, getDirectoryUri(request, sinkIndex));
    }
    Optional.ofNullable(lastDirectoriesBySinkIndex.get(sinkIndex))
        .map(store::listObjects)
        .filter(lists -> !lists.isEmpty())
        .ifPresent(lists -> readList(lists.getLast(), output));
  }

  private String getDirectoryUri(PublishRequest request, int sinkIndex) {
    return context.getRejectedRowDirectory(
        request.getJobId(), request.getCheckpointId(), sinkIndex);
  }

  /** Writes {@code rows} as JSON lines to a file that is never deleted, and returns its URI. */
  String writeSkippedRows(PublishRequest request, String name, List<RejectedRow> rows) {
    String uri =
        "%s/skipped-rows/%s/checkpoint-%d-%s.json"
            .formatted(context.storageUri(), request.getOwnerId(), request.getCheckpointId(), name);
    writeRows(uri, rows, row -> (ApiJson.format(row) + "\n").getBytes(UTF_8));
    return uri;
  }

  /** Concatenated lists of one row each are the encoding of the whole list. */
  private void writeList(String directoryUri, List<RejectedRow> rows) {
    writeRows(
        directoryUri + "/" + listName,
        rows,
        row ->
            RejectedRowList.newBuilder()
                .addRows(
                    RejectedRowList.Row.newBuilder()
                        .setContent(row.content())
                        .setReason(row.reason()))
                .build()
                .toByteArray());
  }

  private void writeRows(
      String uri, List<RejectedRow> rows, Function<RejectedRow, byte[]> encoder) {
    try (ObjectUpload upload = store.createUpload(uri)) {
      for (RejectedRow row : rows) {
        byte[] bytes = encoder.apply(row);
        upload.write(bytes, 0, bytes.length);
      }
      upload.complete();
    }
  }

  private void readList(ObjectMetadata list, RejectedRows output) {
    try (InputStream input = new RangeInput(store, list, 0, list.length(), READ_BUFFER_BYTES)) {
      // Each row follows the one-byte tag of its field.
      while (input.read() >= 0) {
        RejectedRowList.Row row = RejectedRowList.Row.parseDelimitedFrom(input);
        output.addRow(row.getContent(), row.getReason());
      }
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA, "Cannot parse the rejected rows in " + list.uri(), e);
    }
  }
}
