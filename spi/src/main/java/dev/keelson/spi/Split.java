package dev.keelson.spi;

import com.google.protobuf.ByteString;

/**
 * A part of a table.
 *
 * @param descriptor identifies the part and pins its version; opaque outside the connector
 * @param rowCount an estimate
 * @param byteCount the estimated uncompressed size of the columns that will be read
 * @param description names the part in errors, such as a file's URI; may be empty
 */
public record Split(ByteString descriptor, long rowCount, long byteCount, String description) {
  public Split(ByteString descriptor, long rowCount, long byteCount) {
    this(descriptor, rowCount, byteCount, "");
  }
}
