package dev.keelson.connectors.delta.metadata;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON file of one version. Only its first bytes stay in memory, since it can have millions of
 * lines.
 */
public final class CommitFile implements LogEntries {
  /** A commit of up to this size is read with one request. */
  public static final int MAX_HEAD_BYTES = 256 << 10;

  private static final int READ_BYTES = 2 << 20;

  /** Covers the first entry of a commit that Keelson wrote, which has a random id. */
  private static final int DIGESTED_BYTES = 256;

  private final ObjectStore store;
  private final String uri;
  private final long length;
  private final byte[] head;
  private @Nullable List<JsonNode> parsedEntries;

  /** A whole file. Many snapshots share its entries, so nobody modifies them. */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  record Content(byte[] bytes, List<JsonNode> entries) {}

  CommitFile(ObjectStore store, String uri, Content content) {
    this(store, uri, content.bytes().length, content.bytes());
    parsedEntries = content.entries();
  }

  public CommitFile(ObjectStore store, String uri, long length, byte[] head) {
    this.store = store;
    this.uri = uri;
    this.length = length;
    this.head = head;
  }

  public static CommitFile readCommit(ObjectStore store, ObjectMetadata object) {
    byte[] head = new byte[(int) Math.min(object.length(), MAX_HEAD_BYTES)];
    store.readRange(object, 0, ByteBuffer.wrap(head));
    return new CommitFile(store, object.uri(), object.length(), head);
  }

  /** Returns false if the file has been deleted or replaced. */
  public boolean isStored() {
    return head.length == length
        ? Arrays.equals(head, store.readObject(uri).orElse(null))
        : findObject()
            .filter(object -> Arrays.equals(head, readCommit(store, object).head))
            .isPresent();
  }

  public long getLength() {
    return length;
  }

  /** Returns a value that identifies a commit of Keelson. Requires the file's head. */
  public String computeDigest() {
    return Hashing.murmur3_128()
        .hashBytes(head, 0, (int) Math.min(length, DIGESTED_BYTES))
        .toString();
  }

  /** Returns whether {@code uri} exists with another length or digest, usually by one request. */
  public static boolean isReplaced(ObjectStore store, String uri, long length, String digest) {
    byte[] head = new byte[Math.clamp(length, 0, DIGESTED_BYTES)];
    try {
      store.readRange(
          new ObjectMetadata(uri, length, "").ignoreVersion(), 0, ByteBuffer.wrap(head));
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.INPUT_CHANGED) {
        throw e;
      }
      return store.getMetadata(uri).isPresent();
    }
    return !new CommitFile(store, uri, length, head).computeDigest().equals(digest);
  }

  public boolean isWrittenByKeelson() {
    return hasEntry(
        entry -> entry.at("/commitInfo/engineInfo").asText().equals(CommitSummary.ENGINE_NAME));
  }

  /** Returns the {@code commitInfo} action, which is empty if the commit has none. */
  public JsonNode readInformation() {
    AtomicReference<JsonNode> information = new AtomicReference<>(DeltaJson.createObject());
    forEachEntry(
        entry ->
            entry.optional("commitInfo").filter(JsonNode::isObject).ifPresent(information::set));
    return requireNonNull(information.get());
  }

  public boolean hasEntry(Predicate<JsonNode> condition) {
    AtomicBoolean isFound = new AtomicBoolean();
    forEachEntry(entry -> isFound.set(isFound.get() || condition.test(entry)));
    return isFound.get();
  }

  /** Requires a file of at most {@link #MAX_HEAD_BYTES}. */
  Content parseContent() {
    List<JsonNode> entries = new ArrayList<>();
    forEachEntry(entries::add);
    return new Content(head, List.copyOf(entries));
  }

  public CommitFile withoutHead() {
    return new CommitFile(store, uri, length, new byte[0]);
  }

  @Override
  public void forEachEntry(Consumer<JsonNode> output) {
    if (parsedEntries != null) {
      parsedEntries.forEach(output);
      return;
    }
    DeltaJson.parseEntries(
        head.length == length ? new ByteArrayInputStream(head) : openObject(), uri, output);
  }

  private Optional<ObjectMetadata> findObject() {
    return store.getMetadata(uri).filter(object -> object.length() == length);
  }

  private InputStream openObject() {
    ObjectMetadata object =
        findObject()
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.INPUT_CHANGED,
                        uri + " was changed or deleted while the Delta log was read"));
    byte[] buffer = new byte[(int) Math.min(length, READ_BYTES)];
    // The sequence asks for a range only after the previous one is consumed, so they share the
    // buffer.
    Iterator<InputStream> ranges =
        Iterators.transform(
            LongStream.iterate(0, position -> position < length, position -> position + READ_BYTES)
                .iterator(),
            position -> {
              int count = (int) Math.min(READ_BYTES, length - position);
              store.readRange(object, position, ByteBuffer.wrap(buffer, 0, count));
              return new ByteArrayInputStream(buffer, 0, count);
            });
    return new SequenceInputStream(Iterators.asEnumeration(ranges));
  }
}
