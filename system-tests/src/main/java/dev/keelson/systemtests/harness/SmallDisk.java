package dev.keelson.systemtests.harness;

import dev.keelson.cli.cluster.NodeProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A node's data directory that a test can fill. It is a small tmpfs, whose writes then fail with
 * ENOSPC. Where this user may not mount one, or with {@code -Dkeelson.test.mount=false}, filling it
 * sets the process's file size limit to 0 instead, so that its writes fail with EFBIG.
 */
public final class SmallDisk implements AutoCloseable {
  public static final int SIZE_MEBIBYTES = 256;

  private final Path directory;
  private final Path fillerFile;
  private final boolean isMounted;

  /** Must precede the start of the node. */
  public SmallDisk(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    fillerFile = directory.resolve("filler");
    isMounted =
        Boolean.parseBoolean(System.getProperty("keelson.test.mount", "true"))
            && runProgram(
                "mount",
                "-t",
                "tmpfs",
                "-o",
                "size=%dm".formatted(SIZE_MEBIBYTES),
                "tmpfs",
                directory.toString());
  }

  /** Returns the message of the error that writes to a filled disk get. */
  public String getErrorMessage() {
    return isMounted ? "No space left on device" : "File too large";
  }

  public void fillDisk(NodeProcess node) throws IOException {
    if (!isMounted) {
      setFileSizeLimit(node, "0");
      return;
    }
    try (OutputStream output = Files.newOutputStream(fillerFile)) {
      byte[] block = new byte[1 << 20];
      for (int count = 0; count <= SIZE_MEBIBYTES; count++) {
        output.write(block);
      }
    } catch (IOException e) {
      if (!String.valueOf(e.getMessage()).contains(getErrorMessage())) {
        throw e;
      }
    }
  }

  public void freeDisk(NodeProcess node) throws IOException {
    if (isMounted) {
      Files.deleteIfExists(fillerFile);
    } else {
      setFileSizeLimit(node, "unlimited");
    }
  }

  private static void setFileSizeLimit(NodeProcess node, String limit) throws IOException {
    Optional<ProcessHandle> process = node.findProcess();
    if (process.isPresent()
        && !runProgram("prlimit", "--pid=" + process.get().pid(), "--fsize=%s:".formatted(limit))) {
      throw new IOException(
          "prlimit cannot set the file size limit of process %d to %s"
              .formatted(process.get().pid(), limit));
    }
  }

  private static boolean runProgram(String... command) throws IOException {
    return new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .onExit()
            .join()
            .exitValue()
        == 0;
  }

  /** The node may still be running. */
  @Override
  public void close() throws IOException {
    if (isMounted && !runProgram("umount", "--lazy", directory.toString())) {
      throw new IOException("Cannot unmount " + directory);
    }
  }
}
