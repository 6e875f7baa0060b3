package dev.keelson.planner.expression.reference;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the data files of {@link FunctionReferenceTest}. */
final class ReferenceFiles {
  private ReferenceFiles() {}

  /** Returns the lines other than comments. An indented line continues the one before it. */
  static List<String> readLines(String fileName) {
    try {
      return Files.readString(Path.of("src/test/resources/reference", fileName))
          .replaceAll("\\R +", " ")
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
