package dev.keelson.testservices;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Locates the programs that {@code scripts/install-test-services} installs. */
public final class Programs {
  private Programs() {}

  /** Searches the install cache, {@code PATH}, and the directories of Debian's servers. */
  public static Path findProgram(String name) throws IOException {
    List<Path> directories = new ArrayList<>();
    directories.add(getCacheDirectory().resolve("test-services/bin"));
    Pattern.compile(":")
        .splitAsStream(System.getenv().getOrDefault("PATH", ""))
        .map(Path::of)
        .forEach(directories::add);
    directories.add(Path.of("/usr/sbin"));
    Path debianRoot = Path.of("/usr/lib/postgresql");
    if (Files.isDirectory(debianRoot)) {
      try (Stream<Path> versions = Files.list(debianRoot)) {
        versions
            .sorted(Comparator.reverseOrder())
            .forEach(version -> directories.add(version.resolve("bin")));
      }
    }
    return directories.stream()
        .map(directory -> directory.resolve(name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "The program %s is not installed; run scripts/install-test-services"
                        .formatted(name)));
  }

  /** Returns the file or directory at {@code relativePath} in the install cache. */
  static Path findCachedFile(String relativePath) throws IOException {
    Path path = getCacheDirectory().resolve(relativePath);
    if (!Files.exists(path)) {
      throw new IOException(path + " is not installed; run scripts/install-test-services");
    }
    return path;
  }

  private static Path getCacheDirectory() {
    return Path.of(
        System.getenv().getOrDefault("XDG_CACHE_HOME", System.getProperty("user.home") + "/.cache"),
        "keelson");
  }
}
