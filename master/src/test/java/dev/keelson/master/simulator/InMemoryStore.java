package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The durable storage of a simulation, in which the leader writes and reads its large blobs. */
final class InMemoryStore implements ObjectStore {
  private static final String PACK_DIRECTORY = "/request-packs/";

  volatile boolean isUnavailable;
  private final Map<String, byte[]> objects = new ConcurrentHashMap<>();

  @Override
  public Optional<ObjectMetadata> getMetadata(String uri) {
    requireRequestPack(uri);
    return readObject(uri).map(content -> new ObjectMetadata(uri, content.length, "", 0));
  }

  private static void requireRequestPack(String uri) {
    assertThat(uri)
        .as("the leader reads and writes other objects only as a whole")
        .contains(PACK_DIRECTORY);
  }

  @Override
  public List<ObjectMetadata> listObjects(String directoryUri) {
    if (directoryUri.contains(PACK_DIRECTORY)) {
      checkAvailability();
      return objects.keySet().stream()
          .filter(uri -> uri.startsWith(directoryUri + "/"))
          .sorted()
          .flatMap(uri -> getMetadata(uri).stream())
          .toList();
    }
    if (!directoryUri.matches(".*/(imported-clusters|load-intents/\\w+)")) {
      throw new AssertionError("only the garbage collector lists " + directoryUri);
    }
    checkAvailability();
    // No simulation imports a catalog or commits a load.
    assertThat(objects.keySet()).noneMatch(uri -> uri.startsWith(directoryUri));
    return List.of();
  }

  @Override
  public Optional<byte[]> readObject(String uri) {
    checkAvailability();
    return Optional.ofNullable(objects.get(uri));
  }

  @Override
  public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
    requireRequestPack(object.uri());
    destination.put(
        readObject(object.uri()).orElseThrow(), (int) position, destination.remaining());
  }

  @Override
  public void writeObject(String uri, byte[] content) {
    checkAvailability();
    objects.put(uri, content);
  }

  private void checkAvailability() {
    if (isUnavailable) {
      throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "The storage is unavailable");
    }
  }

  @Override
  public ObjectUpload createUpload(String uri) {
    requireRequestPack(uri);
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    return new ObjectUpload() {
      @Override
      public void write(byte[] bytes, int offset, int length) {
        content.write(bytes, offset, length);
      }

      @Override
      public ObjectMetadata complete() {
        writeObject(uri, content.toByteArray());
        return getMetadata(uri).orElseThrow();
      }

      @Override
      public boolean completeIfAbsent() {
        return putIfAbsent(uri, content.toByteArray());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    if (!uri.contains("/checkpoint-keys/")) {
      throw new AssertionError("only a publisher creates " + uri + " conditionally");
    }
    checkAvailability();
    return objects.putIfAbsent(uri, content) == null;
  }

  @Override
  public void deleteObject(String uri) {
    objects.remove(uri);
  }
}
