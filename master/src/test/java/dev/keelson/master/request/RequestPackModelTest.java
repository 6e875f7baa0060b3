package dev.keelson.master.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.ObjectUris;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Leaders add, merge and look up requests. At each storage call one can crash, or pause while
 * another works. A failed write or deletion can take effect later, and listings are not atomic.
 */
class RequestPackModelTest {
  private static final String DIRECTORY = "file:///cluster";
  private static final int MAX_PAUSED_LEADER_COUNT = 2;

  private final Thread testThread = Thread.currentThread();
  private final FaultyStore store = new FaultyStore();
  private final List<ExpiredRequest> acknowledgedRequests = new ArrayList<>();
  private final List<Runnable> lateEffects = new ArrayList<>();
  private final Random random = new Random(0);
  private int requestCount;
  private int pausedLeaderCount;
  private boolean injectsFaults = true;

  /** Lists in the order of creation, so that the random names of packs do not affect a seed. */
  private final class FaultyStore implements ObjectStore {
    final Map<String, byte[]> objects = new LinkedHashMap<>();

    @Override
    public Optional<ObjectMetadata> getMetadata(String uri) {
      injectFault();
      return Optional.ofNullable(objects.get(uri))
          .map(content -> new ObjectMetadata(uri, content.length, ""));
    }

    @Override
    public List<ObjectMetadata> listObjects(String directoryUri) {
      List<ObjectMetadata> before = listAtomically(directoryUri);
      injectFault();
      List<ObjectMetadata> after = listAtomically(directoryUri);
      return Stream.concat(before.stream(), after.stream())
          .distinct()
          .filter(
              object -> (before.contains(object) && after.contains(object)) || random.nextBoolean())
          .toList();
    }

    private List<ObjectMetadata> listAtomically(String directoryUri) {
      return objects.entrySet().stream()
          .filter(entry -> entry.getKey().startsWith(directoryUri + "/"))
          .map(entry -> new ObjectMetadata(entry.getKey(), entry.getValue().length, ""))
          .toList();
    }

    @Override
    public Optional<byte[]> readObject(String uri) {
      throw new AssertionError("a leader reads only ranges of " + uri);
    }

    @Override
    public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
      injectFault();
      byte[] content = objects.get(object.uri());
      if (content == null) {
        throw new KeelsonException(ErrorCode.INPUT_CHANGED, object.uri() + " was deleted");
      }
      destination.put(content, (int) position, destination.remaining());
    }

    @Override
    public void writeObject(String uri, byte[] content) {
      applyEffect(() -> objects.put(uri, content));
    }

    @Override
    public ObjectUpload createUpload(String uri) {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      return new ObjectUpload() {
        @Override
        public ObjectMetadata complete() {
          writeObject(uri, content.toByteArray());
          return new ObjectMetadata(uri, content.size(), "");
        }

        @Override
        public boolean completeIfAbsent() {
          throw new AssertionError("no leader creates " + uri + " conditionally");
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
          content.write(bytes, offset, length);
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public boolean putIfAbsent(String uri, byte[] content) {
      throw new AssertionError("no leader creates " + uri + " conditionally");
    }

    @Override
    public void deleteObject(String uri) {
      applyEffect(() -> objects.remove(uri));
    }

    private void applyEffect(Runnable effect) {
      if (injectsFaults && random.nextInt(10) == 0) {
        lateEffects.add(effect);
      }
      injectFault();
      effect.run();
      injectFault();
    }
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("simulation.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void findsEveryAcknowledgedRequestAndLeavesFewPacks(long seed) {
    random.setSeed(seed);
    RequestPackStore reader = new RequestPackStore(store, DIRECTORY);
    while (requestCount < 1500) {
      runLeader(1);
      for (int index = 0; index < 4 && !acknowledgedRequests.isEmpty(); index++) {
        // Merges move the latest requests most often.
        int age = random.nextInt(Math.min(acknowledgedRequests.size(), 1 << (3 * index + 1)));
        ExpiredRequest request = acknowledgedRequests.reversed().get(age);
        try {
          assertThat(reader.findRequest(request.getRequestId())).contains(request);
        } catch (KeelsonException e) {
          assertThat(e.getErrorCode()).isEqualTo(ErrorCode.SERVICE_UNAVAILABLE);
        }
      }
    }

    injectsFaults = false;
    lateEffects.forEach(Runnable::run);
    reader.mergePacks();

    Map<String, Long> objectCountsByLevel =
        store.objects.keySet().stream()
            .collect(Collectors.groupingBy(ObjectUris::getParentUri, Collectors.counting()));
    assertThat(objectCountsByLevel).hasSizeBetween(3, 5);
    assertThat(objectCountsByLevel.values())
        .allMatch(count -> count <= RequestPackStore.MERGED_PACK_COUNT);
    List<ExpiredRequest> storedRequests = new ArrayList<>();
    store.listObjects(DIRECTORY).stream()
        .filter(object -> object.length() > 0)
        .forEach(
            object ->
                new RequestPack(store, object)
                    .readRequests()
                    .forEachRemaining(storedRequests::add));
    assertThat(storedRequests).containsAll(acknowledgedRequests);
    assertThat(reader.findRequest("unused")).isEmpty();
  }

  private void runLeader(int batchCount) {
    RequestPackStore packs = new RequestPackStore(store, DIRECTORY);
    try {
      for (int index = 0; index < batchCount; index++) {
        List<ExpiredRequest> requests =
            IntStream.rangeClosed(0, random.nextInt(3)).mapToObj(_ -> createRequest()).toList();
        packs.addRequests(requests);
        acknowledgedRequests.addAll(requests);
      }
      packs.mergePacks();
    } catch (KeelsonException e) {
      assertThat(e.getErrorCode()).isIn(ErrorCode.SERVICE_UNAVAILABLE, ErrorCode.INPUT_CHANGED);
    }
  }

  private ExpiredRequest createRequest() {
    return ExpiredRequest.newBuilder()
        .setRequestId("request-" + random.nextLong())
        .setJobId("job-" + requestCount++)
        .build();
  }

  /** Skips the parallel reads of a lookup, whose order the seed does not determine. */
  private void injectFault() {
    if (!injectsFaults || !Thread.currentThread().equals(testThread)) {
      return;
    }
    if (!lateEffects.isEmpty() && random.nextInt(20) == 0) {
      lateEffects.remove(random.nextInt(lateEffects.size())).run();
    }
    if (pausedLeaderCount < MAX_PAUSED_LEADER_COUNT
        && random.nextInt(pausedLeaderCount == 0 ? 15 : 200) == 0) {
      pausedLeaderCount++;
      runLeader(random.nextInt(RequestPackStore.MERGED_PACK_COUNT + 1));
      pausedLeaderCount--;
    }
    if (random.nextInt(100) == 0) {
      throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "injected");
    }
  }
}
