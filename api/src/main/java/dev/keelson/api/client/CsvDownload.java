package dev.keelson.api.client;

import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads several segments of a result at once, so that the leader encodes them in parallel, and
 * emits them in order.
 */
record CsvDownload(LeaderConnection connection, String path, Duration responseTimeout) {
  private static final int MAX_OPEN_SEGMENT_COUNT = 4;
  private static final int MAX_BUFFERED_BYTES_PER_SEGMENT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32, 1, 64 << 20);

  @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
  private record Page(byte[] rows, String nextPageToken, int segmentCount) {
    boolean isLast() {
      return nextPageToken.equals(ResultPage.END_TOKEN);
    }

    int getBufferedBytes() {
      return Math.min(rows.length, MAX_BUFFERED_BYTES_PER_SEGMENT);
    }
  }

  /** See {@link KeelsonClient#tryReadCsvResult}. */
  boolean tryReadRows(boolean hasHeader, Consumer<byte[]> consumer) {
    Page firstPage =
        connection
            .sendAndDecode(
                path + "?segment=0&pageFormat=" + (hasHeader ? "CSV_HEADER" : "CSV"),
                null,
                responseTimeout,
                CsvDownload::decodePage)
            .orElse(null);
    if (firstPage == null) {
      return false;
    }
    consumer.accept(firstPage.rows());
    Deque<Segment> segments = new ArrayDeque<>();
    try {
      for (int nextIndex = firstPage.isLast() ? 1 : 0;
          nextIndex < firstPage.segmentCount() || !segments.isEmpty();
          segments.removeFirst()) {
        for (;
            nextIndex < firstPage.segmentCount() && segments.size() < MAX_OPEN_SEGMENT_COUNT;
            nextIndex++) {
          segments.add(new Segment(nextIndex, nextIndex == 0 ? firstPage : null));
          segments.getLast().thread.start();
        }
        segments.getFirst().emitRows(consumer);
      }
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new ClientException(
          ClientException.Kind.FAILED,
          "INTERRUPTED",
          "Interrupted during the download of a result");
    } finally {
      segments.forEach(segment -> segment.thread.interrupt());
    }
  }

  private static Optional<Page> decodePage(HttpResponse<byte[]> response) {
    return response
        .headers()
        .firstValue(ResultPage.NEXT_TOKEN_HEADER)
        .flatMap(
            token ->
                response
                    .headers()
                    .firstValue(ResultPage.SEGMENT_COUNT_HEADER)
                    .map(count -> new Page(response.body(), token, Integer.parseInt(count))));
  }

  private Page fetchPage(int segmentIndex, @Nullable Page previous) {
    String query =
        "?pageFormat=CSV&segment="
            + segmentIndex
            + (previous == null
                ? ""
                : "&pageToken="
                    + URLEncoder.encode(previous.nextPageToken(), StandardCharsets.UTF_8));
    return connection.sendAndDecode(
        path + query,
        null,
        responseTimeout,
        response ->
            decodePage(response)
                .orElseThrow(
                    () ->
                        new IOException(
                            "the page lacks the header " + ResultPage.NEXT_TOKEN_HEADER)));
  }

  private final class Segment {
    private final BlockingQueue<Supplier<Page>> pages = new LinkedBlockingQueue<>();
    private final Semaphore freeBytes = new Semaphore(MAX_BUFFERED_BYTES_PER_SEGMENT);
    private final Thread thread;

    Segment(int index, @Nullable Page previous) {
      thread =
          Thread.ofPlatform()
              .daemon()
              .name("result-segment-" + index)
              .unstarted(() -> fetchPages(index, previous));
    }

    private void fetchPages(int index, @Nullable Page previous) {
      try {
        do {
          Page page = fetchPage(index, previous);
          freeBytes.acquire(page.getBufferedBytes());
          pages.add(() -> page);
          previous = page;
        } while (!previous.isLast());
      } catch (InterruptedException _) {
        // The download has failed elsewhere.
      } catch (RuntimeException | Error e) {
        pages.add(
            () -> {
              throw e;
            });
      }
    }

    void emitRows(Consumer<byte[]> consumer) throws InterruptedException {
      Page page;
      do {
        page = pages.take().get();
        freeBytes.release(page.getBufferedBytes());
        consumer.accept(page.rows());
      } while (!page.isLast());
    }
  }
}
