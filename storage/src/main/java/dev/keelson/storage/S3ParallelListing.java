package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.S3Listing.Cursor;
import dev.keelson.storage.S3Listing.Page;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists a large directory with concurrent requests. A range of keys that has more pages is split in
 * two: the keys that share a longer prefix with its last key, and those after them. The server
 * bounds both, so no page is read twice.
 */
final class S3ParallelListing {
  private static final int MAX_CONCURRENCY = 24;

  /** Sorts after nearly every character. A key that it fails to skip is dropped on arrival. */
  private static final String SKIP_SUFFIX = "\uFFFD";

  /** The keys of {@code cursor}, except those with {@code excludedPrefix}, which come first. */
  private record KeyRange(Cursor cursor, @Nullable String excludedPrefix) {
    boolean excludesKey(String key) {
      return excludedPrefix != null && key.startsWith(excludedPrefix);
    }
  }

  private record Response(KeyRange range, Page page) {}

  private final S3Listing listing;
  private final CompletionService<Response> responses;
  private int pendingCount;

  private S3ParallelListing(S3Listing listing, Executor executor) {
    this.listing = listing;
    responses = new ExecutorCompletionService<>(executor);
  }

  static void visitObjects(S3Listing listing, Consumer<ObjectMetadata> visitor) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        new S3ParallelListing(listing, executor).visitRanges(visitor);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private void visitRanges(Consumer<ObjectMetadata> visitor) {
    requestPage(new KeyRange(listing.createCursor(null), null));
    while (pendingCount > 0) {
      Response response = takeResponse();
      if (response.page().next() instanceof Cursor next) {
        continueRange(
            new KeyRange(next, response.range().excludedPrefix()),
            response.page().objects().stream().map(S3Object::key).toList());
      }
      response.page().objects().stream()
          .filter(object -> !response.range().excludesKey(object.key()))
          .forEach(object -> listing.visitObject(object, visitor));
    }
  }

  /** Requests {@code range}, in parts if requests are free. {@code keys} are its previous page. */
  private void continueRange(KeyRange range, List<String> keys) {
    KeyRange remainder = range;
    if (!keys.isEmpty() && !range.excludesKey(keys.getLast()) && isSorted(keys)) {
      String lastKey = keys.getLast();
      // Only a prefix that a whole page shares is likely to have further pages.
      for (int length = range.cursor().prefix().length() + 1;
          pendingCount + 1 < MAX_CONCURRENCY
              && lastKey.regionMatches(0, keys.getFirst(), 0, length);
          length++) {
        if (canEndPrefix(lastKey.charAt(length - 1))) {
          String prefix = lastKey.substring(0, length);
          requestPage(
              new KeyRange(
                  new Cursor(remainder.cursor().prefix(), prefix + SKIP_SUFFIX, null), prefix));
          remainder = new KeyRange(new Cursor(prefix, lastKey, null), null);
        }
      }
    }
    requestPage(remainder);
  }

  /** A directory bucket returns its keys in no order, and cannot start after one. */
  private static boolean isSorted(List<String> keys) {
    return IntStream.range(1, keys.size())
        .allMatch(index -> keys.get(index - 1).compareTo(keys.get(index)) < 0);
  }

  /** Some servers treat a prefix as a path, and reject or trim a final dot or space. */
  private static boolean canEndPrefix(char character) {
    return character < 128 && Character.isLetterOrDigit(character);
  }

  private void requestPage(KeyRange range) {
    pendingCount++;
    var _ = responses.submit(() -> new Response(range, listing.readPage(range.cursor())));
  }

  private Response takeResponse() {
    try {
      pendingCount--;
      return responses.take().get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(ErrorCode.CANCELLED, "Interrupted during a listing", e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
