package dev.keelson.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists one directory, page by page.
 *
 * <p>MinIO can omit keys from a page that starts in a subdirectory with an <em>extended</em> name,
 * which an earlier sibling's name begins with, as {@code eu-west/} precedes {@code eu/}. That
 * affects {@code start-after}, and a token whose cached listing is lost. Such a token is therefore
 * not used, and {@code start-after} only names keys directly in the listed prefix.
 *
 * <p>A distributed MinIO sometimes never answers for a token, however often the request is
 * repeated. The listing then restarts, and skips the keys that it has returned. It first waits as
 * long as the restart would take, because a page of Amazon S3 can also be slow.
 */
final class S3Listing {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Listing.class);
  private static final Comparator<String> KEY_ORDER =
      Comparator.comparing(key -> key.getBytes(UTF_8), Arrays::compareUnsigned);

  private final S3Client client;
  private final S3Location location;

  /** It doubles after each timeout, so that a server that is only slow causes few restarts. */
  private volatile Duration continuationTimeout = Duration.ofSeconds(2);

  record Page(List<S3Object> objects, List<String> subdirectoryPrefixes, boolean isLast) {}

  S3Listing(S3Client client, S3Location location) {
    this.client = client;
    this.location = location;
  }

  String getRootPrefix() {
    return location.getDirectoryPrefix();
  }

  /** Passes the objects to {@code visitor}, or only those after {@code startKey}. */
  void visitObjects(@Nullable String startKey, Consumer<ObjectMetadata> visitor) {
    Cursor cursor = new Cursor(getRootPrefix(), true, startKey);
    Page page;
    do {
      page = cursor.readPage();
      page.objects().forEach(object -> visitObject(object, visitor));
    } while (!page.isLast());
  }

  /** Unless {@code isRecursive}, the pages have subdirectories in place of their objects. */
  Cursor createCursor(String directoryPrefix, boolean isRecursive) {
    return new Cursor(directoryPrefix, isRecursive, null);
  }

  /** Skips directory markers. */
  void visitObject(S3Object object, Consumer<ObjectMetadata> visitor) {
    if (!object.key().endsWith("/")) {
      visitor.accept(
          new ObjectMetadata(
              new S3Location(location.bucket(), object.key()).getUri(),
              object.size(),
              object.eTag(),
              object.lastModified() == null
                  ? ObjectMetadata.UNKNOWN_TIME
                  : object.lastModified().toEpochMilli()));
    }
  }

  /**
   * The keys below {@code prefix}, or only the key {@code prefix} if {@code isSingleKey}.
   *
   * @param startAfter a key directly in {@code prefix}, which need not exist
   */
  private record KeyRange(String prefix, @Nullable String startAfter, boolean isSingleKey) {}

  /** The position of one sequence of pages. One thread at a time uses it. */
  final class Cursor {
    private final String prefix;
    private final boolean isRecursive;
    private final Deque<KeyRange> laterRanges = new ArrayDeque<>();
    private KeyRange range;
    private @Nullable String token;
    private @Nullable String lastSkippedKey;

    /** The time of the requests since the start of {@link #range}. */
    private Duration rangeTime = Duration.ZERO;

    private String lastListedKey = "";

    /** The indexes of the slashes in {@link #lastListedKey} that end an extended directory name. */
    private final BitSet extendedNameEnds = new BitSet();

    /** A directory bucket returns its keys in no order, so its listing cannot be restarted. */
    private boolean isOrdered = true;

    private Cursor(String prefix, boolean isRecursive, @Nullable String startKey) {
      this.prefix = prefix;
      this.isRecursive = isRecursive;
      boolean isDirectKey = startKey != null && startKey.indexOf('/', prefix.length()) < 0;
      this.range = new KeyRange(prefix, isDirectKey ? startKey : null, false);
      this.lastSkippedKey = startKey;
      rewindRange();
    }

    String getPrefix() {
      return prefix;
    }

    Page readPage() {
      long startNanos = System.nanoTime();
      ListObjectsV2Response response = location.executeRequest("list", this::requestPage);
      rangeTime = rangeTime.plusNanos(System.nanoTime() - startNanos);
      List<S3Object> objects =
          response.contents().stream().filter(object -> isNew(object.key())).toList();
      if (range.isSingleKey()) {
        return new Page(
            objects.stream().filter(object -> object.key().equals(range.prefix())).toList(),
            List.of(),
            !startNextRange());
      }
      token = "".equals(response.nextContinuationToken()) ? null : response.nextContinuationToken();
      if (token == null && Boolean.TRUE.equals(response.isTruncated())) {
        throw new KeelsonException(
            ErrorCode.SERVICE_UNAVAILABLE,
            "Cannot list %s: a truncated page has no continuation token"
                .formatted(location.getUri()));
      }
      List<String> subdirectoryPrefixes =
          response.commonPrefixes().stream().map(CommonPrefix::prefix).toList();
      recordListedKeys(response.contents(), subdirectoryPrefixes);
      if (token != null && isOrdered && extendedNameEnds.length() > range.prefix().length()) {
        token = null;
        queueRangesAfter(lastListedKey);
      }
      return new Page(
          objects,
          subdirectoryPrefixes.stream().filter(this::isNew).toList(),
          token == null && !startNextRange());
    }

    private boolean isNew(String key) {
      return lastSkippedKey == null || KEY_ORDER.compare(key, lastSkippedKey) > 0;
    }

    private void recordListedKeys(List<S3Object> objects, List<String> subdirectoryPrefixes) {
      Stream<String> keys =
          Stream.concat(objects.stream().map(S3Object::key), subdirectoryPrefixes.stream());
      for (String key : (isRecursive ? keys : keys.sorted(KEY_ORDER)).toList()) {
        isOrdered &= KEY_ORDER.compare(key, lastListedKey) > 0;
        int index = Arrays.mismatch(key.toCharArray(), lastListedKey.toCharArray());
        if (index >= 0) {
          extendedNameEnds.clear(index, Integer.MAX_VALUE);
          extendedNameEnds.set(index, index < lastListedKey.length() && key.startsWith("/", index));
        }
        lastListedKey = key;
      }
    }

    /** Queues the rest of {@link #range} after {@code key}, with one range per directory level. */
    private void queueRangesAfter(String key) {
      int nameStart = range.prefix().length();
      for (int nameEnd; (nameEnd = key.indexOf('/', nameStart)) >= 0; nameStart = nameEnd + 1) {
        // '0' follows '/', so this is the least key after the subdirectory.
        String nextKey = key.substring(0, nameEnd) + "0";
        laterRanges.addFirst(new KeyRange(key.substring(0, nameStart), nextKey, false));
        laterRanges.addFirst(new KeyRange(nextKey, null, true));
      }
      if (isRecursive || nameStart < key.length()) {
        laterRanges.addFirst(new KeyRange(key.substring(0, nameStart), key, false));
      }
    }

    private boolean startNextRange() {
      if (laterRanges.isEmpty()) {
        return false;
      }
      range = laterRanges.removeFirst();
      rewindRange();
      return true;
    }

    private void rewindRange() {
      token = null;
      rangeTime = Duration.ZERO;
      lastListedKey = Objects.requireNonNullElse(range.startAfter(), "");
      extendedNameEnds.clear();
    }

    private ListObjectsV2Response requestPage() {
      if (token != null) {
        ListObjectsV2Request.Builder request = createRequest().continuationToken(token);
        if (!isOrdered) {
          return client.listObjectsV2(request.build());
        }
        Duration timeout = Collections.max(List.of(continuationTimeout, rangeTime));
        try {
          return client.listObjectsV2(
              request.overrideConfiguration(options -> options.apiCallTimeout(timeout)).build());
        } catch (ApiCallTimeoutException _) {
          LOGGER.warn(
              "The listing of {} did not continue within {} ms; restarting it",
              location.getUri(),
              timeout.toMillis());
          continuationTimeout = timeout.multipliedBy(2);
          if (isNew(lastListedKey)) {
            lastSkippedKey = lastListedKey;
          }
          rewindRange();
        }
      }
      return client.listObjectsV2(createRequest().startAfter(range.startAfter()).build());
    }

    /** Without URL encoding, a key with a control character would make the XML response invalid. */
    private ListObjectsV2Request.Builder createRequest() {
      return ListObjectsV2Request.builder()
          .bucket(location.bucket())
          .prefix(range.prefix())
          .delimiter(isRecursive ? null : "/")
          .maxKeys(range.isSingleKey() ? Integer.valueOf(1) : null)
          .encodingType(EncodingType.URL);
    }
  }
}
