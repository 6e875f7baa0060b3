package dev.keelson.connectors.table.publish;

import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.connectors.table.metadata.ReferencedFiles;
import dev.keelson.connectors.table.write.ChangeDataWriter;
import dev.keelson.connectors.table.write.FileWriterFactory;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.storage.ChunkBuffer;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files that a committer writes itself, for upserts and compactions. They are outside every
 * directory that a job's cleanup sweeps, and their names tell which committer wrote them.
 */
final class RewrittenFiles {
  private final TableTarget target;
  private final FencingToken token;
  private final String directoryUri;
  private final String ownPrefix;

  /** Captures the epoch and the attempt, which names from release f316c2a lack. */
  private final Pattern namePattern;

  RewrittenFiles(TableTarget target, FencingToken token) {
    this.target = target;
    this.token = token;
    directoryUri = target.getTableUri() + "/merged";
    namePattern =
        Pattern.compile(
            "part-" + Pattern.quote(token.clusterId()) + "-e(\\d{1,18})(?:\\.(\\d{1,18}))?-.*");
    ownPrefix =
        "%s-e%d.%d-%x-"
            .formatted(
                token.clusterId(),
                token.epoch(),
                token.attempt(),
                UUID.randomUUID().getLeastSignificantBits());
  }

  boolean containsUri(String uri) {
    return uri.startsWith(directoryUri + "/");
  }

  /** Any thread may call it. */
  PartitionedWriter createWriter(FileWriterFactory writers) {
    PartitionedWriter writer = writers.createFileWriter(directoryUri, createWriterName());
    writer.setMemoryReservation(target.context().createMemoryReservation());
    return writer;
  }

  ChangeDataWriter createChangeDataWriter(FileWriterFactory writers) {
    return new ChangeDataWriter(
        writers,
        target.getTableUri() + "/" + TableTarget.CHANGE_DATA_DIRECTORY + "/merged",
        createWriterName(),
        target.context().createMemoryReservation());
  }

  /** The format fixes the name of a deletion vector file, so its directory names the committer. */
  String getVectorDirectoryUri() {
    return directoryUri + "/part-" + ownPrefix + "dv";
  }

  private String createWriterName() {
    return ownPrefix + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
  }

  /**
   * Deletes the files of this committer and of those with lower tokens that no version refers to.
   * None of their commits can succeed later, because this committer has just created the version of
   * {@code snapshot}. No writer of this instance may be open.
   */
  void deleteOrphans(TableSnapshot snapshot) {
    try (FingerprintMap referencedUris =
        new FingerprintMap(target.context().createMemoryReservation(), 0)) {
      snapshot.forEachEntry(
          entry ->
              entry.listUris().stream()
                  .filter(this::isOwnOrFenced)
                  .map(ReferencedFiles::hashName)
                  .forEach(referencedUris::addKey));
      ChunkBuffer<String> deletions =
          new ChunkBuffer<>(ObjectStore.DELETION_CHUNK_SIZE, target.getStore()::deleteObjects);
      target
          .getStore()
          .visitObjects(
              directoryUri,
              file -> {
                if (isOwnOrFenced(file.uri())
                    && !referencedUris.containsKey(ReferencedFiles.hashName(file.uri()))) {
                  deletions.accept(file.uri());
                }
              });
      deletions.flush();
    }
  }

  private boolean isOwnOrFenced(String uri) {
    Matcher name =
        namePattern.matcher(
            ObjectUris.getFileName(uri.endsWith(".bin") ? ObjectUris.getParentUri(uri) : uri));
    return name.matches()
        && (name.group().startsWith("part-" + ownPrefix)
            || token.isAfter(
                Long.parseLong(name.group(1)),
                name.group(2) == null ? 0 : Long.parseLong(name.group(2))));
  }
}
