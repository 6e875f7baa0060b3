package dev.keelson.benchmarks.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStores;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Checks an S3-compatible store before a cluster relies on it.
 *
 * <pre>
 * StorageCheck race DIRECTORY_URI ENDPOINT...  is put-if-absent atomic across the store's nodes?
 * StorageCheck bandwidth DIRECTORY_URI         what can this machine write and read?
 * </pre>
 */
public final class StorageCheck {
  private static final int KEY_COUNT = 200;
  private static final int WRITERS_PER_ENDPOINT = 2;
  private static final int OBJECT_COUNT = 8;
  private static final int OBJECT_BYTES = 64 << 20;
  private static final int RANGE_BYTES = 8 << 20;
  private static final int TRANSFER_THREAD_COUNT = 2;

  private StorageCheck() {}

  public static void main(String[] arguments) throws InterruptedException, ExecutionException {
    String directoryUri = arguments[1] + "/" + UUID.randomUUID();
    if (arguments[0].equals("race")) {
      List<String> endpoints = List.of(arguments).subList(2, arguments.length);
      System.exit(countViolations(directoryUri, endpoints) == 0 ? 0 : 1);
    }
    measureBandwidth(directoryUri);
  }

  private static int countViolations(String directoryUri, List<String> endpoints)
      throws InterruptedException, ExecutionException {
    List<ObjectStores> stores = endpoints.stream().map(StorageCheck::createStore).toList();
    int writerCount = WRITERS_PER_ENDPOINT * stores.size();
    int violationCount = 0;
    for (int key = 0; key < KEY_COUNT; key++) {
      String uri = directoryUri + "/" + key;
      List<Callable<Boolean>> writers = new ArrayList<>();
      for (int writer = 0; writer < writerCount; writer++) {
        ObjectStores store = stores.get(writer % stores.size());
        byte[] content = String.valueOf(writer).getBytes(UTF_8);
        writers.add(() -> store.putIfAbsent(uri, content));
      }
      List<Boolean> outcomes = runAll(writers, writerCount);
      int storedWriter =
          Integer.parseInt(new String(stores.getLast().readObject(uri).orElseThrow(), UTF_8));
      if (outcomes.indexOf(true) != storedWriter || outcomes.lastIndexOf(true) != storedWriter) {
        violationCount++;
      }
      stores.getFirst().deleteObject(uri);
    }
    stores.forEach(ObjectStores::close);
    System.out.printf(
        "keys=%d writers=%d keys_without_exactly_one_winner=%d%n",
        KEY_COUNT, writerCount, violationCount);
    return violationCount;
  }

  private static void measureBandwidth(String directoryUri)
      throws InterruptedException, ExecutionException {
    byte[] content = new byte[OBJECT_BYTES];
    new SplittableRandom(1).nextBytes(content);
    try (ObjectStores store = new ObjectStores()) {
      List<String> uris =
          IntStream.range(0, OBJECT_COUNT).mapToObj(index -> directoryUri + "/" + index).toList();
      List<Callable<Boolean>> writes = new ArrayList<>();
      List<Callable<Boolean>> reads = new ArrayList<>();
      for (String uri : uris) {
        writes.add(
            () -> {
              store.writeObject(uri, content);
              return true;
            });
        reads.add(() -> readObject(store, uri, content));
      }
      System.out.printf(
          "write_mb_per_s=%.0f read_mb_per_s=%.0f%n", measureRate(writes), measureRate(reads));
      uris.forEach(store::deleteObject);
    }
  }

  private static boolean readObject(ObjectStores store, String uri, byte[] expectedContent) {
    ObjectMetadata object = store.getMetadata(uri).orElseThrow();
    ByteBuffer buffer = ByteBuffer.allocate(RANGE_BYTES);
    boolean isEqual = true;
    for (int position = 0; position < OBJECT_BYTES; position += RANGE_BYTES) {
      store.readRange(object, position, buffer.clear());
      isEqual &= buffer.flip().equals(ByteBuffer.wrap(expectedContent, position, RANGE_BYTES));
    }
    return isEqual;
  }

  private static double measureRate(List<Callable<Boolean>> transfers)
      throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    if (runAll(transfers, TRANSFER_THREAD_COUNT).contains(false)) {
      throw new IllegalStateException("The store returned other bytes than were written");
    }
    return 1e3 * OBJECT_COUNT * OBJECT_BYTES / (System.nanoTime() - startNanos);
  }

  private static List<Boolean> runAll(List<Callable<Boolean>> actions, int threadCount)
      throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<Boolean> outcomes = new ArrayList<>();
      for (Future<Boolean> future : executor.invokeAll(actions)) {
        outcomes.add(future.get());
      }
      return outcomes;
    }
  }

  private static ObjectStores createStore(String endpoint) {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.put("AWS_ENDPOINT_URL_S3", endpoint);
    return new ObjectStores(environment);
  }
}
