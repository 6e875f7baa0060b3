package dev.keelson.spi;

import com.google.protobuf.ByteString;

/**
 * A part of a table.
 *
 * @param descriptor identifies the part and pins its version; opaque outside the connector
 * @param rowCount an estimate
 * @param byteCount the estimated uncompressed size of the columns that will be read
 * @param description names the part in errors, such as a file's URI; may be empty
 * @param partCount if positive, this is the scan's only split, and tasks divide it by {@link
 *     TableSource.Bounded#listParts}
 * @param partRowCount the estimated work of reading one part, in rows, as if nothing were pruned
 */
public record Split(
    ByteString descriptor,
    long rowCount,
    long byteCount,
    String description,
    int partCount,
    long partRowCount) {
  public Split(ByteString descriptor, long rowCount, long byteCount, String description) {
    this(descriptor, rowCount, byteCount, description, 0, 0);
  }

  public Split(ByteString descriptor, long rowCount, long byteCount) {
    this(descriptor, rowCount, byteCount, "");
  }
}
