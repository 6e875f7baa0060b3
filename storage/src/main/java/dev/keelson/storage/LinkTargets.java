package dev.keelson.storage;

import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/** Finds the other paths whose files the listing of a local directory includes. */
public final class LinkTargets {
  private LinkTargets() {}

  /**
   * Returns the canonical URIs of the symbolic links and mount points below {@code directoryUri},
   * including links whose targets do not exist yet.
   */
  public static Set<String> listTargetUris(String directoryUri) {
    Set<String> targetUris = new LinkedHashSet<>();
    if (ObjectUris.isFileUri(directoryUri)) {
      addTargets(ObjectUris.resolveCanonicalUri(directoryUri), MountTable.getCurrent(), targetUris);
    }
    return targetUris;
  }

  /** Returns nothing for a link in a cycle, which a listing ignores. */
  private static Optional<String> findTargetUri(Path link) {
    try {
      return Optional.of(ObjectUris.resolveCanonicalUri(ObjectUris.toUri(link)));
    } catch (KeelsonException _) {
      return Optional.empty();
    }
  }

  private static void addTargets(String canonicalUri, MountTable mounts, Set<String> targetUris) {
    try {
      Files.walkFileTree(
          ObjectUris.toPath(canonicalUri),
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(
                Path directory, BasicFileAttributes attributes) {
              if (mounts.isMountPoint(directory)) {
                targetUris.add(ObjectUris.toUri(mounts.resolveBindMount(directory)));
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              Cancellation.checkInterrupt();
              if (attributes.isSymbolicLink()) {
                findTargetUri(file)
                    .filter(targetUris::add)
                    .ifPresent(uri -> addTargets(uri, mounts, targetUris));
              }
              return FileVisitResult.CONTINUE;
            }

            /** The listing itself reports an inaccessible path. */
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) {
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException e) {
      throw LocalFiles.translateFailure("traverse", canonicalUri, e);
    }
  }
}
