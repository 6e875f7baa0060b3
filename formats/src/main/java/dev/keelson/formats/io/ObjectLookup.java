package dev.keelson.formats.io;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Gets the metadata of many objects with few requests. */
public final class ObjectLookup {
  /** From this many objects of one directory, listing it is cheaper than a request for each. */
  private static final int MIN_LISTED_COUNT = 64;

  private ObjectLookup() {}

  /**
   * Returns the objects by URI.
   *
   * @throws KeelsonException with {@code PATH_NOT_FOUND} if one is missing or has another length
   */
  public static Map<String, ObjectMetadata> getObjects(
      ObjectStore store, Map<String, Long> lengthsByUri, String description) {
    List<String> directories =
        lengthsByUri.keySet().stream()
            .filter(uri -> !ObjectUris.isFileUri(uri))
            .collect(Collectors.groupingBy(ObjectUris::getParentUri, Collectors.counting()))
            .entrySet()
            .stream()
            .filter(entry -> entry.getValue() >= MIN_LISTED_COUNT)
            .map(Map.Entry::getKey)
            .toList();
    Map<String, ObjectMetadata> objects = new ConcurrentHashMap<>();
    ParallelRequests.runInParallel(
        directories,
        uri -> store.listObjects(uri).forEach(object -> objects.put(object.uri(), object)));
    ParallelRequests.runInParallel(
        lengthsByUri.keySet().stream().filter(uri -> !objects.containsKey(uri)).toList(),
        uri -> store.getMetadata(uri).ifPresent(object -> objects.put(uri, object)));
    lengthsByUri.forEach(
        (uri, length) -> {
          ObjectMetadata object = objects.get(uri);
          if (object == null || object.length() != length) {
            throw new KeelsonException(
                ErrorCode.PATH_NOT_FOUND,
                "%s %s of %d bytes is missing or has another length"
                    .formatted(description, uri, length));
          }
        });
    return objects;
  }
}
