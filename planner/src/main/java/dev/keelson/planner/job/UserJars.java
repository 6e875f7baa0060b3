package dev.keelson.planner.job;

import com.google.common.hash.Hashing;
import dev.keelson.api.connector.ConnectorContext;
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
 * The JARs of a script. Each is copied to the cluster's storage under its SHA-256 hash, so a later
 * change to the original cannot affect the job, and equal JARs are stored once.
 */
final class UserJars {
  private final ConnectorContext context;
  private final List<byte[]> contents = new ArrayList<>();
  private final List<String> uris = new ArrayList<>();

  UserJars(ConnectorContext context) {
    this.context = context;
  }

  /** Returns a loader of all JARs so far. */
  ClassLoader addJar(String location, Path baseDirectory) {
    ObjectStore store = context.objectStore();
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
    String storedUri =
        "%s/jars/%s.jar".formatted(context.storageUri(), Hashing.sha256().hashBytes(content));
    if (store.getMetadata(storedUri).isEmpty()) {
      store.writeObject(storedUri, content);
    }
    uris.add(storedUri);
    return loader;
  }

  List<String> getUris() {
    return uris;
  }
}
