package dev.keelson.distribution;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

class LibrariesTest {
  /**
   * A class that calls a method, directly or by reflection, contains the method's name. See
   * journal/platform-threads.md.
   */
  @Test
  void noLibraryStartsVirtualThreads() throws IOException {
    List<String> jarPaths =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(path -> path.endsWith(".jar"))
            .toList();
    List<String> classNames = new ArrayList<>();
    for (String jarPath : jarPaths) {
      try (ZipFile jar = new ZipFile(jarPath)) {
        for (ZipEntry entry : Collections.list(jar.entries())) {
          String content = new String(jar.getInputStream(entry).readAllBytes(), ISO_8859_1);
          if (Stream.of(
                  "ofVirtual",
                  "startVirtualThread",
                  "newVirtualThreadPerTaskExecutor",
                  "mapConcurrent")
              // A class file stores each name after its length.
              .anyMatch(name -> content.contains((char) name.length() + name))) {
            classNames.add(entry.getName());
          }
        }
      }
    }

    assertThat(jarPaths).anyMatch(path -> path.contains("ratis"));
    assertThat(classNames).isEmpty();
  }
}
