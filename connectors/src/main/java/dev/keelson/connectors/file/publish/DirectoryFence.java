package dev.keelson.connectors.file.publish;

import com.google.common.primitives.Longs;
import dev.keelson.connectors.file.metadata.OutputDirectory;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Makes the rename of an output directory fail for a leader that has a successor.
 *
 * <p>Each leader has a directory named after its epoch, and renames only from there. A successor
 * creates its own and then moves the earlier ones away. A leader that checks its epoch after
 * filling its directory therefore either sees the successor's directory, or loses the source of its
 * rename.
 */
public final class DirectoryFence {
  private final String outputUri;
  private final FencingToken token;
  private final Path clusterDirectory;

  public DirectoryFence(OutputDirectory target, FencingToken token) {
    outputUri = target.uri();
    this.token = token;
    clusterDirectory = ObjectUris.toPath(target.getEpochsUri()).resolve(token.clusterId());
  }

  public Path getEpochDirectory() {
    return clusterDirectory.resolve(Long.toString(token.epoch()));
  }

  public void fenceEarlierEpochs() throws IOException {
    LocalFiles.createDirectories(getEpochDirectory());
    checkEpoch();
    for (long epoch : listEpochs()) {
      if (epoch < token.epoch()) {
        try {
          Files.move(
              clusterDirectory.resolve(Long.toString(epoch)),
              getEpochDirectory().resolve("fenced-" + UUID.randomUUID()),
              StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException _) {
          // Another leader has moved one of the two directories.
          checkEpoch();
        }
      }
    }
  }

  public void checkEpoch() throws IOException {
    for (long epoch : listEpochs()) {
      FencingChecks.checkEpoch(token, epoch, outputUri);
    }
  }

  private List<Long> listEpochs() throws IOException {
    try (Stream<Path> directories = Files.list(clusterDirectory)) {
      return directories
          .map(directory -> Longs.tryParse(String.valueOf(directory.getFileName())))
          .filter(Objects::nonNull)
          .toList();
    }
  }
}
