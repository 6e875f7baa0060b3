package dev.keelson.connectors.jdbc.publish.copy;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.jdbc.checksum.RowChecksum;
import dev.keelson.connectors.jdbc.metadata.PostgresTypes;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows in the binary format of COPY, and computes the checksum that the server would
 * compute for them. COPY cannot return that, and the server would need longer for it than for the
 * COPY. Not thread-safe.
 */
public final class CopyEncoder {
  private static final byte[] SIGNATURE = {'P', 'G', 'C', 'O', 'P', 'Y', '\n', -1, '\r', '\n', 0};
  private static final Pattern TEXT_TYPE =
      Pattern.compile("text|character varying(?:\\((\\d+)\\))?");

  /** The column {@code index} of the rows, and the name of its type in the table. */
  public record StoredColumn(int index, DataType type, String storedType) {}

  private final int[] columnIndexes;
  private final ValueCodec[] codecs;
  private final ByteWriter text = new ByteWriter(0);

  private CopyEncoder(int[] columnIndexes, ValueCodec[] codecs) {
    this.columnIndexes = columnIndexes;
    this.codecs = codecs;
  }

  /** Returns nothing if the server would have to convert a column. */
  public static Optional<CopyEncoder> createEncoder(List<StoredColumn> columns) {
    ValueCodec[] codecs =
        columns.stream()
            .flatMap(column -> Optional.ofNullable(findCodec(column)).stream())
            .toArray(ValueCodec[]::new);
    int[] columnIndexes = columns.stream().mapToInt(StoredColumn::index).toArray();
    return Optional.of(new CopyEncoder(columnIndexes, codecs))
        .filter(_ -> codecs.length == columns.size());
  }

  private static @Nullable ValueCodec findCodec(StoredColumn column) {
    DataType type = column.type();
    DataType stored = PostgresTypes.inferType(column.storedType());
    boolean isSameType = stored.equals(type) && !column.storedType().matches(".*\\([0-5]\\).*");
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT ->
          switch (stored.kind()) {
            case SMALLINT -> new NumberCodecs.IntegerCodec(Short.BYTES);
            case INTEGER -> new NumberCodecs.IntegerCodec(Integer.BYTES);
            case BIGINT -> new NumberCodecs.IntegerCodec(Long.BYTES);
            default -> null;
          };
      case DECIMAL ->
          column.storedType().equals("numeric")
                  || (stored.kind() == TypeKind.DECIMAL && stored.scale() >= type.scale())
              ? new NumberCodecs.DecimalCodec(type)
              : null;
      case BOOLEAN -> isSameType ? new NumberCodecs.BooleanCodec() : null;
      case REAL, DOUBLE ->
          isSameType ? new NumberCodecs.FloatCodec(type.kind() == TypeKind.DOUBLE) : null;
      case DATE, TIMESTAMP, TIMESTAMP_TZ -> isSameType ? new NumberCodecs.TimeCodec(type) : null;
      case VARBINARY -> isSameType ? new StringCodecs.BinaryCodec() : null;
      case VARCHAR -> findTextCodec(column.storedType());
      case TIME, INTERVAL_DAY, INTERVAL_MONTH, ARRAY, MAP, ROW -> null;
    };
  }

  private static @Nullable ValueCodec findTextCodec(String storedType) {
    Matcher matcher = TEXT_TYPE.matcher(storedType);
    if (!matcher.matches()) {
      return storedType.equals("uuid") ? new StringCodecs.UuidCodec() : null;
    }
    return new StringCodecs.TextCodec(
        matcher.group(1) == null ? Integer.MAX_VALUE : Integer.parseInt(matcher.group(1)));
  }

  /** Returns whether the other methods accept {@code rows}. */
  public boolean supportsRows(RowBatch rows) {
    for (int index = 0; index < codecs.length; index++) {
      Column column = rows.getColumn(columnIndexes[index]);
      for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
        if (!column.isNull(rowIndex) && !codecs[index].supportsValue(column, rowIndex)) {
          return false;
        }
      }
    }
    return true;
  }

  public static void writeHeader(ByteWriter output) {
    output.writeBytes(SIGNATURE, 0, SIGNATURE.length);
    output.writeLong(0); // No flags, and no header extension.
  }

  public static void writeTrailer(ByteWriter output) {
    NumberCodecs.writeBigEndian(-1, Short.BYTES, output);
  }

  public void writeRow(RowBatch rows, int rowIndex, ByteWriter output) {
    NumberCodecs.writeBigEndian(codecs.length, Short.BYTES, output);
    for (int index = 0; index < codecs.length; index++) {
      Column column = rows.getColumn(columnIndexes[index]);
      output.writeInt(-1); // The length of NULL.
      if (!column.isNull(rowIndex)) {
        int start = output.getSize();
        codecs[index].writeBinary(column, rowIndex, output);
        LittleEndian.setInt(
            output.getArray(),
            start - Integer.BYTES,
            Integer.reverseBytes(output.getSize() - start));
      }
    }
  }

  /** Hashes the text of each row, with the columns in this encoder's order. */
  public RowChecksum computeChecksum(RowBatch rows) {
    long hashSum = 0;
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      hashSum += hashRow(rows, rowIndex);
    }
    return new RowChecksum(rows.getRowCount(), hashSum);
  }

  private long hashRow(RowBatch rows, int rowIndex) {
    text.setSize(0);
    for (int index = 0; index < codecs.length; index++) {
      text.writeByte(index == 0 ? '(' : ',');
      Column column = rows.getColumn(columnIndexes[index]);
      if (!column.isNull(rowIndex)) {
        codecs[index].writeText(column, rowIndex, text);
      }
    }
    text.writeByte(')');
    int length = text.getSize();
    while (text.getSize() < length + TextHash.PADDING_BYTES) {
      text.writeLong(0);
    }
    return TextHash.computeHash(text.getArray(), length);
  }
}
