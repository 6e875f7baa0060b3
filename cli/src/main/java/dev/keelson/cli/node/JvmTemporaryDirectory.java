package dev.keelson.cli.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The {@code java.io.tmpdir} of a node. Compression libraries extract their native code there under
 * a new name in each process, and a killed process cannot delete it, so the next start does.
 */
public final class JvmTemporaryDirectory {
  private final Path path;

  public JvmTemporaryDirectory(Path nodeDirectory) {
    this.path = nodeDirectory.toAbsolutePath().resolve("jvm-temporary");
  }

  /** Creates the directory, which the JVM expects at its start, and returns the option for it. */
  public String prepareJvmOption() throws IOException {
    return "-Djava.io.tmpdir=" + Files.createDirectories(path);
  }

  void deleteContents() throws IOException {
    MoreFiles.deleteDirectoryContents(
        Files.createDirectories(path), RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
