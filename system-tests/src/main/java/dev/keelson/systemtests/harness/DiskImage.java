package dev.keelson.systemtests.harness;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** A copy of the files in a node's directory. */
public record DiskImage(Path directory, Map<Path, byte[]> contents) {
  /** The node must be paused or stopped. */
  static DiskImage copyFiles(Path directory) throws IOException {
    Map<Path, byte[]> contents = new LinkedHashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readAllBytes(file));
      }
    }
    return new DiskImage(directory, contents);
  }

  /** Replaces the directory's content with the copy. The node must be stopped. */
  public void restoreFiles() throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
      MoreFiles.createParentDirectories(file.getKey());
      Files.write(file.getKey(), file.getValue());
    }
  }
}
