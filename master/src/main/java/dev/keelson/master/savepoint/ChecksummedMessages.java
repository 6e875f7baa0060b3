package dev.keelson.master.savepoint;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.NestedMessages;
import dev.keelson.storage.ObjectStore;
import java.util.Arrays;
import java.util.Optional;

/** Stores a message behind its CRC32C. The methods block. */
final class ChecksummedMessages {
  private ChecksummedMessages() {}

  static void writeMessage(ObjectStore store, String uri, MessageLite message) {
    byte[] content = message.toByteArray();
    store.writeObject(uri, Bytes.concat(Hashing.crc32c().hashBytes(content).asBytes(), content));
  }

  /** Returns nothing if the object is missing or damaged. */
  static <M> Optional<M> readMessage(ObjectStore store, String uri, Parser<M> parser) {
    return store
        .readObject(uri)
        .filter(ChecksummedMessages::isIntact)
        .map(bytes -> parseContent(uri, parser, bytes));
  }

  private static <M> M parseContent(String uri, Parser<M> parser, byte[] bytes) {
    try {
      return NestedMessages.parseMessage(
          parser, ByteString.copyFrom(bytes, Integer.BYTES, bytes.length - Integer.BYTES));
    } catch (InvalidProtocolBufferException e) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA, "The savepoint object %s is malformed".formatted(uri), e);
    }
  }

  private static boolean isIntact(byte[] bytes) {
    return bytes.length >= Integer.BYTES
        && Arrays.equals(
            Arrays.copyOf(bytes, Integer.BYTES),
            Hashing.crc32c()
                .hashBytes(bytes, Integer.BYTES, bytes.length - Integer.BYTES)
                .asBytes());
  }
}
