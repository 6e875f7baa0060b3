package dev.keelson.master.request;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps expired requests in a logarithmic number of {@link RequestPack}s. New packs have level 0,
 * and a merge replaces packs of one level with a pack of the next. Any number of leaders, also
 * deposed ones, can use the directory at once. Thread-safe; blocks on storage.
 *
 * <p>Invariant: a pack has a unique name, and is deleted only after a pack of the next level with
 * all its requests is durable. The highest level that holds a request therefore never decreases. A
 * crash, or a late write or deletion, can only duplicate requests.
 *
 * <p>Invariant: the marker of a level is written before its first pack, and is never deleted.
 */
final class RequestPackStore {
  static final int MERGED_PACK_COUNT = 8;

  private static final String PACK_SUFFIX = ".pack";
  private static final int MAX_CACHED_INDEX_COUNT = 128;

  private final ObjectStore store;
  private final String directory;
  private final Map<ObjectMetadata, RequestPack> cachedPacks =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_INDEX_COUNT)
          .softValues()
          .<ObjectMetadata, RequestPack>build()
          .asMap();

  RequestPackStore(ObjectStore store, String clusterDirectory) {
    this.store = store;
    this.directory = clusterDirectory + "/request-packs";
  }

  /** {@code requests} must not be empty. */
  void addRequests(List<ExpiredRequest> requests) {
    writePack(0, requests.stream().sorted(RequestPack.REQUEST_ORDER).iterator());
  }

  /**
   * Finds every request that was added before this call. A listing need not be atomic: if it omits
   * a pack that a merge deletes, a higher level has the pack's requests before it is listed.
   */
  Optional<ExpiredRequest> findRequest(String requestId) {
    for (int level = 0; hasLevel(level); level++) {
      Optional<ExpiredRequest> request =
          ParallelRequests.mapInParallel(listPacks(level), pack -> searchPack(pack, requestId))
              .stream()
              .flatMap(Optional::stream)
              .findFirst();
      if (request.isPresent()) {
        return request;
      }
    }
    return Optional.empty();
  }

  /** Leaves fewer than {@link #MERGED_PACK_COUNT} of the listed packs in each level. */
  void mergePacks() {
    for (int level = 0; hasLevel(level); level++) {
      for (List<ObjectMetadata> packs : Lists.partition(listPacks(level), MERGED_PACK_COUNT)) {
        if (packs.size() == MERGED_PACK_COUNT) {
          List<Iterator<ExpiredRequest>> inputs =
              packs.stream().map(pack -> new RequestPack(store, pack).readRequests()).toList();
          writePack(
              level + 1,
              removeDuplicates(Iterators.mergeSorted(inputs, RequestPack.REQUEST_ORDER)));
          packs.forEach(pack -> store.deleteObject(pack.uri()));
        }
      }
    }
  }

  private static Iterator<ExpiredRequest> removeDuplicates(
      Iterator<ExpiredRequest> sortedRequests) {
    AtomicReference<ExpiredRequest> previous =
        new AtomicReference<>(ExpiredRequest.getDefaultInstance());
    return Iterators.filter(
        sortedRequests, request -> !request.equals(previous.getAndSet(request)));
  }

  private Optional<ExpiredRequest> searchPack(ObjectMetadata object, String requestId) {
    try {
      RequestPack pack = cachedPacks.get(object);
      if (pack == null) {
        pack = new RequestPack(store, object);
        cachedPacks.put(object, pack);
      }
      return pack.findRequest(requestId);
    } catch (KeelsonException e) {
      if (store.getMetadata(object.uri()).isPresent()) {
        throw e;
      }
      // A merge has moved the pack's requests to the next level.
      return Optional.empty();
    }
  }

  private void writePack(int level, Iterator<ExpiredRequest> requests) {
    if (!hasLevel(level)) {
      store.writeObject(getMarkerUri(level), new byte[0]);
    }
    RequestPack.writePack(
        store, getLevelDirectory(level) + "/" + UUID.randomUUID() + PACK_SUFFIX, requests);
  }

  private List<ObjectMetadata> listPacks(int level) {
    return store.listObjects(getLevelDirectory(level)).stream()
        .filter(object -> object.uri().endsWith(PACK_SUFFIX))
        .toList();
  }

  private boolean hasLevel(int level) {
    return store.getMetadata(getMarkerUri(level)).isPresent();
  }

  private String getMarkerUri(int level) {
    return getLevelDirectory(level) + "/level";
  }

  private String getLevelDirectory(int level) {
    return directory + "/" + level;
  }
}
