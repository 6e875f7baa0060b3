package dev.keelson.master.savepoint;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.MonitoredOperation;
import dev.keelson.protocol.control.FileCopy;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.ScanCopy;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has workers verify and copy the files of a checkpoint. The instance methods block. */
record CheckpointFiles(WorkerCaller workers) {
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 8;

  /** A request ends with the file that reaches this size, which bounds what a retry repeats. */
  private static final long REQUEST_BYTES = 256 << 20;

  private static final int MAX_REQUEST_FILE_COUNT = 256;

  /** Returns {@code checkpoint} with its files in {@code directoryUri}. Their names are unique. */
  static StreamCheckpoint relocateFiles(StreamCheckpoint checkpoint, String directoryUri) {
    UnaryOperator<String> relocation = uri -> directoryUri + "/" + ObjectUris.getFileName(uri);
    StreamCheckpoint.Builder result = checkpoint.toBuilder();
    result.getOperatorsBuilderList().stream()
        .flatMap(operator -> operator.getFilesBuilderList().stream())
        .forEach(file -> file.setUri(relocation.apply(file.getUri())));
    result.getScanCopiesBuilderList().forEach(copy -> copy.setUri(relocation.apply(copy.getUri())));
    result.getSourcesBuilderList().stream()
        .filter(SourcePositions.Builder::hasStoredPositions)
        .flatMap(source -> source.getStoredPositionsBuilder().getFilesBuilderList().stream())
        .forEach(file -> file.setUri(relocation.apply(file.getUri())));
    return result.build();
  }

  /** Returns a copy of each object of {@code checkpoint} to itself, by file name. */
  static Map<String, FileCopy> indexFiles(StreamCheckpoint checkpoint) {
    Map<String, FileCopy> files = new TreeMap<>();
    for (OperatorSnapshot operator : checkpoint.getOperatorsList()) {
      operator.getFilesList().stream()
          .filter(file -> file.getContent().isEmpty())
          .forEach(
              file ->
                  addFile(
                      files,
                      file.getUri(),
                      file.getByteCount(),
                      file.hasCrc32C() ? file.getCrc32C() : null));
    }
    for (ScanCopy copy : checkpoint.getScanCopiesList()) {
      addFile(
          files, copy.getUri(), copy.getByteCount(), copy.hasCrc32C() ? copy.getCrc32C() : null);
    }
    for (SourcePositions source : checkpoint.getSourcesList()) {
      source
          .getStoredPositions()
          .getFilesList()
          .forEach(file -> addFile(files, file.getUri(), file.getByteCount(), file.getCrc32C()));
    }
    return files;
  }

  private static void addFile(
      Map<String, FileCopy> files, String uri, long byteCount, @Nullable Integer crc32c) {
    FileCopy.Builder file =
        FileCopy.newBuilder().addSourceUris(uri).setTargetUri(uri).setByteCount(byteCount);
    if (crc32c != null) {
      file.setCrc32C(crc32c);
    }
    files.put(ObjectUris.getFileName(uri), file.build());
  }

  /**
   * Copies the files of {@code checkpoint}, and returns the URIs of those without an intact copy.
   *
   * @param directoryUri the target. Without it, a damaged file is replaced where it is.
   * @param savepoints supply the files that are damaged
   */
  List<String> copyFiles(
      StreamCheckpoint checkpoint, Optional<String> directoryUri, List<Savepoint> savepoints) {
    List<Map<String, FileCopy>> savedFiles =
        savepoints.stream().map(savepoint -> indexFiles(savepoint.getCheckpoint())).toList();
    List<PublishRequest.Builder> requests = new ArrayList<>();
    long requestBytes = 0;
    for (Map.Entry<String, FileCopy> file : indexFiles(checkpoint).entrySet()) {
      FileCopy.Builder copy = file.getValue().toBuilder();
      savedFiles.stream()
          .flatMap(files -> Stream.ofNullable(files.get(file.getKey())))
          .filter(saved -> !saved.equals(file.getValue()))
          .forEach(saved -> copy.addSourceUris(saved.getTargetUri()));
      directoryUri.ifPresent(uri -> copy.setTargetUri(uri + "/" + file.getKey()));
      if (requests.isEmpty()
          || requestBytes >= REQUEST_BYTES
          || requests.getLast().getFileCopiesCount() == MAX_REQUEST_FILE_COUNT) {
        requests.add(
            PublishRequest.newBuilder()
                .setOperation(PublishRequest.Operation.COPY_FILES)
                .setJobId(checkpoint.getExecution().getJobId()));
        requestBytes = 0;
      }
      requests.getLast().addFileCopies(copy);
      requestBytes += copy.getByteCount();
    }
    try (var _ = MonitoredOperation.awaitOtherOperation()) {
      return BackgroundThreads.mapConcurrently(
              "state-copy",
              MAX_CONCURRENT_REQUEST_COUNT,
              requests,
              request -> workers.callWorker(Submission.getDefaultInstance(), request.build()))
          .stream()
          .flatMap(response -> response.getDamagedUrisList().stream())
          .toList();
    }
  }
}
