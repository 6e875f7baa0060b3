package dev.keelson.cli.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A local cluster in a temporary directory. Closing it, or the exit of this JVM, removes both. */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final LocalCluster cluster;
  private final Thread shutdownHook;

  public TemporaryCluster(ClusterSettings settings, LocalCluster.LaunchOptions launchOptions)
      throws IOException {
    Path createdDirectory = Files.createTempDirectory("keelson-");
    directory = createdDirectory;
    shutdownHook = new Thread(() -> removeCluster(createdDirectory), "cluster-cleanup");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    cluster = LocalCluster.start(directory, settings, launchOptions);
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      return; // The JVM is shutting down, and the hook removes the cluster.
    }
    removeCluster(directory);
  }

  private static void removeCluster(Path directory) {
    try {
      LocalCluster.find(directory).ifPresent(LocalCluster::kill);
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
