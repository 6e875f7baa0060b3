package dev.keelson.connectors.file.publish;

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
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes the rename of an output directory fail for a publisher that has a successor.
 *
 * <p>Each publisher has a directory named after its token, and renames only from there. A successor
 * creates its own and then moves the earlier ones away. A publisher that checks its token after
 * filling its directory therefore either sees the successor's directory, or loses the source of its
 * rename.
 */
public final class DirectoryFence {
  /** The epoch, and the attempt unless it is 0. */
  private static final Pattern DIRECTORY_NAME = Pattern.compile("(\\d{1,18})(?:\\.(\\d{1,18}))?");

  private final String outputUri;
  private final FencingToken token;
  private final Path clusterDirectory;

  public DirectoryFence(OutputDirectory target, FencingToken token) {
    outputUri = target.uri();
    this.token = token;
    clusterDirectory = ObjectUris.toPath(target.getEpochsUri()).resolve(token.clusterId());
  }

  public Path getOwnDirectory() {
    return getDirectory(token);
  }

  public void fenceEarlierTokens() throws IOException {
    LocalFiles.createDirectories(getOwnDirectory());
    checkToken();
    for (FencingToken other : listTokens()) {
      if (token.isAfter(other.epoch(), other.attempt())) {
        try {
          Files.move(
              getDirectory(other),
              getOwnDirectory().resolve("fenced-" + UUID.randomUUID()),
              StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException _) {
          // Another publisher has moved one of the two directories.
          checkToken();
        }
      }
    }
  }

  public void checkToken() throws IOException {
    for (FencingToken other : listTokens()) {
      FencingChecks.checkToken(token, other.epoch(), other.attempt(), outputUri);
    }
  }

  private Path getDirectory(FencingToken owner) {
    return clusterDirectory.resolve(
        owner.epoch() + (owner.attempt() == 0 ? "" : "." + owner.attempt()));
  }

  private List<FencingToken> listTokens() throws IOException {
    try (Stream<Path> directories = Files.list(clusterDirectory)) {
      return directories
          .map(directory -> DIRECTORY_NAME.matcher(String.valueOf(directory.getFileName())))
          .filter(Matcher::matches)
          .map(
              name ->
                  new FencingToken(
                      token.clusterId(),
                      Long.parseLong(name.group(1)),
                      name.group(2) == null ? 0 : Long.parseLong(name.group(2))))
          .toList();
    }
  }
}
