package dev.keelson.master.simulator;

import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The durable storage of a simulation, in which the leader writes and reads its large blobs. */
final class InMemoryStore implements ObjectStore {
  private final Map<String, byte[]> objects = new TreeMap<>();

  @Override
  public Optional<ObjectMetadata> getMetadata(String uri) {
    throw new AssertionError("the leader reads " + uri + " only as a whole");
  }

  @Override
  public List<ObjectMetadata> listObjects(String directoryUri) {
    throw new AssertionError("only the garbage collector lists " + directoryUri);
  }

  @Override
  public Optional<byte[]> readObject(String uri) {
    return Optional.ofNullable(objects.get(uri));
  }

  @Override
  public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
    throw new AssertionError("the leader reads " + object + " only as a whole");
  }

  @Override
  public void writeObject(String uri, byte[] content) {
    objects.put(uri, content);
  }

  @Override
  public ObjectUpload createUpload(String uri) {
    throw new AssertionError("the leader writes " + uri + " only as a whole");
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    throw new AssertionError("only a publisher creates " + uri + " conditionally");
  }

  @Override
  public void deleteObject(String uri) {
    objects.remove(uri);
  }
}
