package dev.keelson.testservices;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads the repository's files from a test, whose working directory is that of its module. */
public final class ProjectFiles {
  private static final Path ROOT = Path.of("..");

  private ProjectFiles() {}

  /** Returns the text of all pages in {@code docs}, with a space for each line break. */
  public static String readDocumentation() {
    return String.join(" ", readFiles("docs", ".md").values()).replaceAll("\\R *", " ");
  }

  /** Returns the source of the test class {@code name}, which has the form MODULE/CLASS. */
  public static String readTestSource(String name) {
    int separatorIndex = name.indexOf('/');
    return String.join(
        "",
        readFiles(
                name.substring(0, separatorIndex) + "/src/test",
                name.substring(separatorIndex) + ".java")
            .values());
  }

  /** Returns the text of each file below {@code directory} whose name has {@code suffix}. */
  public static Map<Path, String> readFiles(String directory, String suffix) {
    try (Stream<Path> paths = Files.walk(ROOT.resolve(directory))) {
      Map<Path, String> texts = new TreeMap<>();
      for (Path path : paths.filter(file -> file.toString().endsWith(suffix)).toList()) {
        texts.put(path, Files.readString(path));
      }
      return texts;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
