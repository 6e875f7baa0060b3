package dev.keelson.connectors.delta.publish;

import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files that a committer writes itself, for upserts and compactions. They are outside every
 * directory that a job's cleanup sweeps, and their names tell which committer wrote them.
 */
final class RewrittenFiles {
  private final DeltaTarget target;
  private final FencingToken token;
  private final String directoryUri;
  private final String ownPrefix;

  RewrittenFiles(DeltaTarget target, FencingToken token) {
    this.target = target;
    this.token = token;
    directoryUri = target.tableUri() + "/merged";
    ownPrefix =
        "%s-e%d-%x-"
            .formatted(
                token.clusterId(), token.epoch(), UUID.randomUUID().getLeastSignificantBits());
  }

  boolean containsUri(String uri) {
    return uri.startsWith(directoryUri + "/");
  }

  /** Any thread may call it. */
  PartitionedWriter createWriter() {
    String writerName = ownPrefix + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    return new PartitionedWriter(
        target.getStore(), target.format(), target.layout(), directoryUri, writerName, _ -> {});
  }

  /**
   * Deletes the files of this committer and of earlier leaders that no version refers to. None of
   * their commits can succeed later, because this committer has just created the version of {@code
   * snapshot}. No writer of this instance may be open.
   */
  void deleteOrphans(DeltaSnapshot snapshot) {
    Set<String> referencedUris = snapshot.getReferencedUris();
    Pattern leaderName =
        Pattern.compile("part-" + Pattern.quote(token.clusterId()) + "-e(\\d{1,18})-.*");
    target
        .getStore()
        .deleteObjects(
            target.getStore().listObjects(directoryUri).stream()
                .map(ObjectMetadata::uri)
                .filter(uri -> !referencedUris.contains(uri))
                .filter(
                    uri -> {
                      Matcher name = leaderName.matcher(ObjectUris.getFileName(uri));
                      return name.matches()
                          && (Long.parseLong(name.group(1)) < token.epoch()
                              || name.group().startsWith("part-" + ownPrefix));
                    })
                .toList());
  }
}
