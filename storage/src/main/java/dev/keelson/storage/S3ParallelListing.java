package dev.keelson.storage;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.S3Listing.Cursor;
import dev.keelson.storage.S3Listing.Page;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists a large directory with concurrent requests. A directory whose first page lies in a few
 * subdirectories is listed again by {@code delimiter}, and each of its subdirectories separately.
 * Any other directory is listed sequentially.
 */
final class S3ParallelListing {
  private static final int MAX_CONCURRENCY = 24;

  /** Smaller subdirectories would need more requests than their concurrency compensates. */
  private static final int MAX_CHILD_COUNT_PER_PAGE = 8;

  private record Request(Cursor cursor, boolean canSplit) {}

  private record Response(Request request, Page page) {}

  private final Deque<Request> queuedRequests = new ArrayDeque<>();
  private final S3Listing listing;
  private final CompletionService<Response> responses;
  private int pendingCount;

  private S3ParallelListing(S3Listing listing, Executor executor) {
    this.listing = listing;
    responses = new ExecutorCompletionService<>(executor);
  }

  static void visitObjects(S3Listing listing, Consumer<ObjectMetadata> visitor) {
    try (ExecutorService executor =
        BackgroundThreads.createExecutor("s3-listing", MAX_CONCURRENCY)) {
      try {
        new S3ParallelListing(listing, executor).visitDirectories(visitor);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private void visitDirectories(Consumer<ObjectMetadata> visitor) {
    queueDirectory(listing.getRootPrefix());
    sendRequests();
    while (pendingCount > 0) {
      Response response = takeResponse();
      Cursor cursor = response.request().cursor();
      Page page = response.page();
      boolean isSplit =
          response.request().canSplit()
              && !page.isLast()
              && hasLargeSubdirectories(cursor.getPrefix(), page);
      if (isSplit) {
        queuedRequests.add(new Request(listing.createCursor(cursor.getPrefix(), false), false));
      } else if (!page.isLast()) {
        queuedRequests.add(new Request(cursor, false));
      }
      // The most recent requests are sent first, which bounds the queue.
      page.subdirectoryPrefixes().forEach(this::queueDirectory);
      sendRequests();
      if (!isSplit) {
        page.objects().forEach(object -> listing.visitObject(object, visitor));
      }
    }
  }

  private void queueDirectory(String prefix) {
    queuedRequests.add(new Request(listing.createCursor(prefix, true), true));
  }

  private static boolean hasLargeSubdirectories(String prefix, Page page) {
    Set<String> children =
        page.objects().stream()
            .map(S3Object::key)
            .map(key -> getChildPrefix(key, prefix))
            .collect(Collectors.toSet());
    return children.size() <= MAX_CHILD_COUNT_PER_PAGE && children.size() < page.objects().size();
  }

  /** Returns the subdirectory of {@code prefix} that contains {@code key}, or else the key. */
  private static String getChildPrefix(String key, String prefix) {
    int separatorIndex = key.indexOf('/', prefix.length());
    return separatorIndex < 0 ? key : key.substring(0, separatorIndex + 1);
  }

  private void sendRequests() {
    while (pendingCount < MAX_CONCURRENCY && !queuedRequests.isEmpty()) {
      Request request = queuedRequests.removeLast();
      pendingCount++;
      var _ = responses.submit(() -> new Response(request, request.cursor().readPage()));
    }
  }

  private Response takeResponse() {
    try {
      pendingCount--;
      return BackgroundThreads.getResult(responses.take());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(ErrorCode.CANCELLED, "Interrupted during a listing", e);
    }
  }
}
