package dev.keelson.columnar;

import static dev.keelson.columnar.ByteReader.createCorruptionError;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a block stores each column: the fields of its packed rows, its predictions, and which columns
 * are beside the rows. The maps of an exchange mostly choose equal layouts, so a reader compares
 * the encoded bytes and decodes only a layout that differs. See journal/row-layouts.md. Immutable.
 */
final class RowLayout {
  /** The column headers, without the flags and encodings that vary among blocks of one layout. */
  private final byte[] headers;

  private final PackedColumn.@Nullable Inline[] inlineColumns;
  private final List<ColumnPrediction> predictions;
  private final int bitCount;

  /** Null for a union of layouts, which no block has. */
  private final byte @Nullable [] encodedBytes;

  private RowLayout(
      byte[] headers,
      PackedColumn.@Nullable Inline[] inlineColumns,
      List<ColumnPrediction> predictions,
      byte @Nullable [] encodedBytes) {
    this.headers = headers;
    this.inlineColumns = inlineColumns;
    this.predictions = predictions;
    this.encodedBytes = encodedBytes;
    int totalBitCount = 0;
    for (PackedColumn.Inline column : inlineColumns) {
      totalBitCount = Math.addExact(totalBitCount, column == null ? 0 : column.getBitCount());
    }
    this.bitCount = totalBitCount;
  }

  /** Returns the layout of {@code rows} as a block stores it. */
  static byte[] encodeLayout(PackedBatch rows, BatchEncoder encoder) {
    ByteWriter output = new ByteWriter(0);
    for (int index = 0; index < rows.getColumnCount(); index++) {
      if (rows.getColumn(index) instanceof PackedColumn.Inline column) {
        BytesColumn dictionary = column.dictionary();
        if (dictionary != null) {
          encoder.writeAllEntries(dictionary, output);
        }
        column.fields().forEach(field -> field.writeHeader(output));
      } else if (rows.getColumn(index) instanceof PackedColumn.Outliers outliers) {
        outliers.prediction().writeHeader(output);
      }
    }
    return output.toByteArray();
  }

  /** Reads the layout of a block whose column headers start at {@code headersStart}. */
  static RowLayout readLayout(
      ByteReader input, int headersStart, int headerCount, ColumnDecoder decoder) {
    byte[] headers = new byte[headerCount];
    int columnCount = 0;
    for (int index = 0; index < headerCount; index++) {
      headers[index] = normalizeHeader(input.getArray()[headersStart + index]);
      columnCount = (headers[index] & BatchCodec.IS_PREDICTION) == 0 ? index + 1 : columnCount;
    }
    int start = input.getPosition();
    PackedColumn.@Nullable Inline[] inlineColumns = new PackedColumn.Inline[columnCount];
    for (int index = 0; index < columnCount; index++) {
      if ((headers[index] & BatchCodec.IS_INLINE) != 0) {
        inlineColumns[index] = readInlineColumn(input, headers[index], decoder);
      }
    }
    List<ColumnPrediction> predictions = new ArrayList<>();
    for (int index = columnCount; index < headerCount; index++) {
      ColumnPrediction prediction = ColumnPrediction.readHeader(input, columnCount);
      if (decodeLayout(headers[index]) != ColumnLayout.LONG
          || decodeLayout(headers[prediction.columnIndex()]) != ColumnLayout.LONG
          || decodeLayout(headers[prediction.referenceIndex()]) != ColumnLayout.LONG) {
        throw createCorruptionError(prediction + " needs columns of 64-bit values");
      }
      predictions.add(prediction);
    }
    return new RowLayout(
        headers,
        inlineColumns,
        predictions,
        Arrays.copyOfRange(input.getArray(), start, input.getPosition()));
  }

  private static PackedColumn.Inline readInlineColumn(
      ByteReader input, int header, ColumnDecoder decoder) {
    boolean isNullable = (header & BatchCodec.HAS_NULLS) != 0;
    ColumnLayout layout = decodeLayout(header);
    BytesColumn dictionary = layout == ColumnLayout.BYTES ? decoder.readEntries(input) : null;
    PackedField field = PackedField.readHeader(input, isNullable);
    return new PackedColumn.Inline(
        layout == ColumnLayout.INT128
            ? List.of(field, PackedField.readHeader(input, isNullable))
            : List.of(field),
        dictionary);
  }

  private static byte normalizeHeader(byte header) {
    return (header & BatchCodec.IS_INLINE) != 0
        ? header
        : (byte)
            ((header & (BatchCodec.IS_SPARSE | BatchCodec.IS_PREDICTION))
                | getEncoding(decodeLayout(header)));
  }

  /** Returns the encoding in the header of an inline or an empty column. */
  static int getEncoding(ColumnLayout layout) {
    return switch (layout) {
      case LONG -> BatchCodec.LONG_ENCODING;
      case INT128 -> BatchCodec.INT128_ENCODING;
      case BYTES -> BatchCodec.DICTIONARY_ENCODING;
    };
  }

  private static ColumnLayout decodeLayout(int header) {
    return switch (header & BatchCodec.ENCODING_MASK) {
      case BatchCodec.LONG_ENCODING, BatchCodec.RUN_LENGTH_ENCODING -> ColumnLayout.LONG;
      case BatchCodec.INT128_ENCODING -> ColumnLayout.INT128;
      case BatchCodec.PLAIN_BYTES_ENCODING, BatchCodec.DICTIONARY_ENCODING -> ColumnLayout.BYTES;
      default -> throw createCorruptionError("the column header is " + (header & 0xFF));
    };
  }

  /** Skips the block's layout and returns true if it is this one; see {@link #readLayout}. */
  boolean trySkipLayout(ByteReader input, int headersStart, int headerCount) {
    byte[] expectedBytes = encodedBytes;
    if (expectedBytes == null
        || headerCount != headers.length
        || expectedBytes.length > input.getRemainingBytes()) {
      return false;
    }
    byte[] bytes = input.getArray();
    for (int index = 0; index < headerCount; index++) {
      byte header = bytes[headersStart + index];
      if (header != headers[index] && normalizeHeader(header) != headers[index]) {
        return false;
      }
    }
    int start = input.getPosition();
    int length = expectedBytes.length;
    boolean isEqual = Arrays.equals(bytes, start, start + length, expectedBytes, 0, length);
    input.skipBytes(isEqual ? length : 0);
    return isEqual;
  }

  /** Returns the number of columns, without those of the predictions' outliers. */
  int getColumnCount() {
    return inlineColumns.length;
  }

  ColumnLayout getColumnLayout(int columnIndex) {
    return decodeLayout(headers[columnIndex]);
  }

  PackedColumn.@Nullable Inline findInlineColumn(int columnIndex) {
    return inlineColumns[columnIndex];
  }

  boolean isSparse(int columnIndex) {
    return (headers[columnIndex] & BatchCodec.IS_SPARSE) != 0;
  }

  List<ColumnPrediction> getPredictions() {
    return predictions;
  }

  int getBitCount() {
    return bitCount;
  }

  /** Returns whether the rows have bits, and {@link ColumnRecoder} supports all of their fields. */
  boolean isRecodable() {
    for (PackedColumn.Inline column : inlineColumns) {
      if (column != null && !ColumnRecoder.isSupported(column)) {
        return false;
      }
    }
    return bitCount > 0;
  }

  /**
   * Returns a layout that has a code for every value of this layout and of {@code other}, which has
   * the same column types. It is this one if possible, and null if none exists.
   */
  @SuppressWarnings("ReferenceEquality") // An unchanged column is the same object.
  @Nullable RowLayout findUnion(RowLayout other) {
    if (!predictions.equals(other.predictions)) {
      return null;
    }
    PackedColumn.@Nullable Inline[] columns = inlineColumns;
    for (int index = 0; index < columns.length; index++) {
      PackedColumn.Inline column = columns[index];
      PackedColumn.Inline otherColumn = other.inlineColumns[index];
      if (column == null || otherColumn == null) {
        if (headers[index] != other.headers[index]) {
          return null;
        }
        continue;
      }
      PackedColumn.Inline union = ColumnRecoder.findUnion(column, otherColumn);
      if (union == null) {
        return null;
      }
      if (union != column) {
        columns = columns == inlineColumns ? columns.clone() : columns;
        columns[index] = union;
      }
    }
    return columns == inlineColumns ? this : new RowLayout(headers, columns, predictions, null);
  }
}
