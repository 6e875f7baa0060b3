package dev.keelson.api.connector;

import com.google.protobuf.ByteString;

/**
 * A part of a table.
 *
 * @param descriptor identifies the part and pins its version; opaque outside the connector
 * @param rowCount an estimate
 * @param byteCount the estimated uncompressed size of the columns that will be read
 */
public record Split(ByteString descriptor, long rowCount, long byteCount) {}
