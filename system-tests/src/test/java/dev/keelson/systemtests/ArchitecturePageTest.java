package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitecturePageTest {
  private static final Pattern CODE_NAME = Pattern.compile("`([A-Z][a-z]\\w+|[a-z]+(\\.[a-z]+)+)`");

  @Test
  void namesOnlyExistingPackagesAndClassesForBehaviors() throws IOException {
    Path root = Path.of("..");
    String page = Files.readString(root.resolve("docs/architecture.md"));
    String table = page.substring(page.indexOf("| Behavior |"), page.indexOf("## Data"));
    List<Path> sources = listSources(root);

    assertThat(CODE_NAME.matcher(table).results().map(name -> name.group(1)))
        .hasSizeGreaterThan(100)
        .filteredOn(
            name ->
                sources.stream()
                    .noneMatch(
                        path ->
                            path.endsWith(name + ".java") || path.endsWith(name.replace('.', '/'))))
        .isEmpty();
  }

  private static List<Path> listSources(Path root) throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> modules = Files.list(root)) {
      for (Path directory :
          modules.map(module -> module.resolve("src")).filter(Files::isDirectory).toList()) {
        try (Stream<Path> paths = Files.walk(directory)) {
          paths.forEach(sources::add);
        }
      }
    }
    return sources;
  }
}
