package dev.keelson.master.request;

import com.google.common.collect.Iterators;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.RequestPackIndex;
import dev.keelson.protocol.log.RequestPackIndex.Block;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * An immutable object of expired requests in {@link #REQUEST_ORDER}. It consists of blocks of
 * length-delimited requests, a {@link RequestPackIndex}, and the length and CRC32C of that index as
 * two big-endian 32-bit integers. Thread-safe; blocks on storage.
 */
final class RequestPack {
  private static final Comparator<ByteString> ID_ORDER =
      ByteString.unsignedLexicographicalComparator();

  static final Comparator<ExpiredRequest> REQUEST_ORDER =
      Comparator.comparing(ExpiredRequest::getRequestIdBytes, ID_ORDER);

  private static final int BLOCK_REQUEST_COUNT = 512;
  private static final int FOOTER_BYTES = 2 * Integer.BYTES;

  private final ObjectStore store;
  private final ObjectMetadata object;
  private final List<Block> blocks;

  /** Reads the index of {@code object}. */
  RequestPack(ObjectStore store, ObjectMetadata object) {
    this.store = store;
    this.object = object.ignoreVersion();
    long footerPosition = object.length() - FOOTER_BYTES;
    ByteBuffer footer = ByteBuffer.wrap(readBytes(footerPosition, FOOTER_BYTES));
    int indexLength = footer.getInt();
    try {
      blocks =
          RequestPackIndex.parseFrom(
                  readVerifiedBytes(footerPosition - indexLength, indexLength, footer.getInt()))
              .getBlocksList();
    } catch (IOException e) {
      throw createCorruptionError(e.toString());
    }
    // A footer of zeros has a valid checksum.
    if (blocks.isEmpty()) {
      throw createCorruptionError("its index is empty");
    }
  }

  /** Writes {@code requests}, which are in {@link #REQUEST_ORDER} and not empty. */
  static void writePack(ObjectStore store, String uri, Iterator<ExpiredRequest> requests) {
    try (ObjectUpload upload = store.createUpload(uri)) {
      RequestPackIndex.Builder index = RequestPackIndex.newBuilder();
      long position = 0;
      for (Iterator<List<ExpiredRequest>> batches =
              Iterators.partition(requests, BLOCK_REQUEST_COUNT);
          batches.hasNext(); ) {
        List<ExpiredRequest> batch = batches.next();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (ExpiredRequest request : batch) {
          request.writeDelimitedTo(output);
        }
        byte[] content = output.toByteArray();
        upload.write(content);
        index
            .addBlocksBuilder()
            .setFirstRequestId(batch.getFirst().getRequestIdBytes())
            .setPosition(position)
            .setLength(content.length)
            .setCrc32C(computeChecksum(content));
        position += content.length;
      }
      byte[] encodedIndex = index.build().toByteArray();
      upload.write(encodedIndex);
      upload.write(
          ByteBuffer.allocate(FOOTER_BYTES)
              .putInt(encodedIndex.length)
              .putInt(computeChecksum(encodedIndex))
              .array());
      upload.complete();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads at most one block. */
  Optional<ExpiredRequest> findRequest(String requestId) {
    ByteString id = ByteString.copyFromUtf8(requestId);
    return blocks.reversed().stream()
        .filter(block -> ID_ORDER.compare(block.getFirstRequestId(), id) <= 0)
        .findFirst()
        .stream()
        .flatMap(block -> readBlock(block).stream())
        .filter(request -> request.getRequestIdBytes().equals(id))
        .findFirst();
  }

  /** Returns all requests in {@link #REQUEST_ORDER}, with one block in memory at a time. */
  Iterator<ExpiredRequest> readRequests() {
    return Iterators.concat(
        Iterators.transform(blocks.iterator(), block -> readBlock(block).iterator()));
  }

  private List<ExpiredRequest> readBlock(Block block) {
    InputStream input =
        new ByteArrayInputStream(
            readVerifiedBytes(block.getPosition(), block.getLength(), block.getCrc32C()));
    List<ExpiredRequest> requests = new ArrayList<>();
    try {
      while (input.available() > 0) {
        requests.add(ExpiredRequest.parseDelimitedFrom(input));
      }
    } catch (IOException e) {
      throw createCorruptionError(e.toString());
    }
    return requests;
  }

  private byte[] readVerifiedBytes(long position, int length, int expectedChecksum) {
    byte[] content = readBytes(position, length);
    if (computeChecksum(content) != expectedChecksum) {
      throw createCorruptionError(
          "the %d bytes at position %d do not match their checksum".formatted(length, position));
    }
    return content;
  }

  private byte[] readBytes(long position, int length) {
    if (position < 0 || length < 0) {
      throw createCorruptionError("it has no %d bytes at position %d".formatted(length, position));
    }
    ByteBuffer content = ByteBuffer.allocate(length);
    store.readRange(object, position, content);
    return content.array();
  }

  private KeelsonException createCorruptionError(String reason) {
    return new KeelsonException(
        ErrorCode.CORRUPT_DATA, "%s is corrupt: %s".formatted(object.uri(), reason));
  }

  private static int computeChecksum(byte[] content) {
    return Hashing.crc32c().hashBytes(content).asInt();
  }
}
