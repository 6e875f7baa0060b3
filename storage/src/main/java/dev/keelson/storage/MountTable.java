package dev.keelson.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The mounts of this process, which show the other paths of a bind-mounted directory. */
record MountTable(List<Mount> mounts) {
  private static final Path MOUNT_INFO = Path.of("/proc/self/mountinfo");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");
  private static final Duration CACHE_DURATION = Duration.ofMillis(100);
  private static volatile @Nullable CachedTable cachedTable;

  private record CachedTable(MountTable table, long readNanos) {}

  /**
   * {@code root} is the directory, within the file system {@code device}, that {@code point} shows.
   */
  record Mount(String device, Path root, Path point) {}

  static MountTable getCurrent() {
    CachedTable cached = cachedTable;
    if (cached == null || System.nanoTime() - cached.readNanos > CACHE_DURATION.toNanos()) {
      cached = new CachedTable(readTable(), System.nanoTime());
      cachedTable = cached;
    }
    return cached.table;
  }

  private static MountTable readTable() {
    try {
      return parseTable(
          Files.isReadable(MOUNT_INFO) ? new String(Files.readAllBytes(MOUNT_INFO), UTF_8) : "");
    } catch (IOException e) {
      throw LocalFiles.translateFailure("read", ObjectUris.toUri(MOUNT_INFO), e);
    }
  }

  static MountTable parseTable(String mountInfo) {
    List<Mount> mounts = new ArrayList<>();
    for (String line : mountInfo.lines().toList()) {
      List<String> fields = List.of(line.split(" ", -1));
      try {
        mounts.add(new Mount(fields.get(2), parsePath(fields.get(3)), parsePath(fields.get(4))));
      } catch (InvalidPathException _) {
        // No table can have a path that the locale cannot encode.
      }
    }
    return new MountTable(mounts);
  }

  private static Path parsePath(String field) {
    return Path.of(
        OCTAL_ESCAPE
            .matcher(field)
            .replaceAll(
                escape ->
                    Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(escape.group(1), 8)))));
  }

  /**
   * Returns {@code realPath} as a path below the first mount that shows the most of its file
   * system.
   */
  Path resolveBindMount(Path realPath) {
    return findMount(realPath)
        .flatMap(
            own ->
                mounts.stream()
                    .filter(
                        mount -> mount.device.equals(own.device) && own.root.startsWith(mount.root))
                    .sorted(Comparator.comparingInt(mount -> mount.root.getNameCount()))
                    .flatMap(mount -> translatePath(realPath, own, mount).stream())
                    .findFirst())
        .orElse(realPath);
  }

  boolean isMountPoint(Path realPath) {
    return mounts.stream().anyMatch(mount -> mount.point.equals(realPath));
  }

  /**
   * Returns nothing if another mount hides the path, or if NFS has given two exports one device.
   */
  private Optional<Path> translatePath(Path path, Mount source, Mount target) {
    if (source.equals(target)) {
      return Optional.of(path);
    }
    Path directory = target.point.resolve(target.root.relativize(source.root));
    Path translated = directory.resolve(source.point.relativize(path));
    return findMount(translated).equals(Optional.of(target))
            && ObjectUris.isSameDirectory(
                ObjectUris.toUri(directory), ObjectUris.toUri(source.point))
        ? Optional.of(translated)
        : Optional.empty();
  }

  /** Of several mounts at one point, the last hides the others. */
  private Optional<Mount> findMount(Path path) {
    return mounts.stream()
        .filter(mount -> path.startsWith(mount.point))
        .reduce((first, second) -> second.point.startsWith(first.point) ? second : first);
  }
}
