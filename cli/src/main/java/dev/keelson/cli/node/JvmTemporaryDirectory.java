package dev.keelson.cli.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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

  List<Path> listContents() throws IOException {
    return MoreFiles.listFiles(Files.createDirectories(path));
  }

  static void deleteFiles(List<Path> files) throws IOException {
    for (Path file : files) {
      if (Files.exists(file)) {
        MoreFiles.deleteRecursively(file, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }
}
