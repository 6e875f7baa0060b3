package dev.keelson.systemtests.harness;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A copy of the files in a node's directory. */
public record DiskImage(Path directory, List<Path> directories, Map<Path, byte[]> contents) {
  /** The node must be paused or stopped. */
  static DiskImage copyFiles(Path directory) throws IOException {
    Map<Path, byte[]> contents = new LinkedHashMap<>();
    List<Path> directories = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        if (Files.isDirectory(path)) {
          directories.add(path);
        } else {
          contents.put(path, Files.readAllBytes(path));
        }
      }
    }
    return new DiskImage(directory, directories, contents);
  }

  /** Replaces the directory's content with the copy. The node must be stopped. */
  public void restoreFiles() throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    for (Path path : directories) {
      Files.createDirectories(path);
    }
    for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }
}
