package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.JarClassLoader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The JARs of a script. Each is copied to the job's directory, so a later change to the original
 * cannot affect the job, and the copy is deleted with the job's other files.
 */
final class UserJars {
  private final ObjectStore store;
  private final String jobDirectoryUri;
  private final List<byte[]> contents = new ArrayList<>();
  private final List<String> uris = new ArrayList<>();

  UserJars(ObjectStore store, String jobDirectoryUri) {
    this.store = store;
    this.jobDirectoryUri = jobDirectoryUri;
  }

  /** Returns a loader of all JARs so far. */
  ClassLoader addJar(String location, Path baseDirectory) {

    String uri = ObjectUris.resolveUri(location, baseDirectory);
    if (store.getMetadata(uri).map(ObjectMetadata::length).orElse(0L)
        > JarClassLoader.MAX_BYTE_COUNT) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "JAR %s has more than %d bytes".formatted(uri, JarClassLoader.MAX_BYTE_COUNT));
    }
    byte[] content =
        store
            .readObject(uri)
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.PATH_NOT_FOUND, "JAR %s does not exist".formatted(uri)));
    contents.add(content);
    ClassLoader loader = new JarClassLoader("the script", contents);
    String storedUri = "%s/jars/%d.jar".formatted(jobDirectoryUri, uris.size());
    store.writeObject(storedUri, content);
    uris.add(storedUri);
    return loader;
  }

  List<String> getUris() {
    return uris;
  }
}
