package dev.keelson.execution.expression.function.text;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.Types;
import dev.keelson.spi.function.BuiltInScalar;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Hashes, random values, and hexadecimal and Base64 text. */
public final class EncodingFunctions {
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  private EncodingFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case HASH64 -> EncodingFunctions::hashArguments;
      case MD5 -> new Md5Kernel(bindDigest(call, "MD5"));
      case SHA1 -> bindDigest(call, "SHA-1");
      case SHA256 -> bindDigest(call, "SHA-256");
      case SHA224 -> bindDigest(call, "SHA-224");
      case SHA384 -> bindDigest(call, "SHA-384");
      case SHA512 -> bindDigest(call, "SHA-512");
      case CRC32 -> call.bindLongs("s", EncodingFunctions::computeChecksum);
      case BIN ->
          call.bindBytes(
              "i",
              (arguments, row, output) ->
                  output.appendString(Long.toBinaryString(RowKernels.getLong(arguments[0], row))));
      case ENCODE, DECODE -> bindTranscoder(call, call.function() == BuiltInScalar.ENCODE);
      case TO_HEX -> bindHex(call, HexFormat.of());
      case HEX -> bindHex(call, HexFormat.of().withUpperCase());
      case UNHEX -> bindDecoder(call, text -> HexFormat.of().parseHex(text));
      case TO_BASE64 ->
          call.bindBytes(
              "s",
              (arguments, row, output) ->
                  output.appendBytes(Base64.getEncoder().encode(getBytes(arguments, row))));
      case FROM_BASE64 ->
          bindDecoder(
              call, text -> Base64.getDecoder().decode(text.replace("\r", "").replace("\n", "")));
      case RAND ->
          call.bindLongs(
              "", (_, _) -> LongColumn.encodeDouble(TaskRandom.getGenerator().nextDouble()));
      case RAND_INTEGER ->
          call.bindLongs(
              "i", (arguments, row) -> drawInteger(RowKernels.getLong(arguments[0], row)));
      case UUID ->
          call.bindBytes(
              "", (_, _, output) -> output.appendString(TaskRandom.drawUuid().toString()));
      default -> null;
    };
  }

  private static byte[] getBytes(Column[] arguments, int row) {
    RowKernels.reserveCopy(arguments[0], row);
    return ((BytesColumn) arguments[0]).getBytes(row);
  }

  private static long computeChecksum(Column[] arguments, int row) {
    CRC32 checksum = new CRC32();
    checksum.update(getBytes(arguments, row));
    return checksum.getValue();
  }

  /** A character that the character set lacks, or an invalid byte, is an error. */
  private static Kernel bindTranscoder(CallSignature call, boolean isEncoding) {
    call.checkArguments("ss");
    String name = call.getConstantString(1);
    if (!name.matches("(?i)US-ASCII|ISO-8859-1|UTF-8|UTF-16(BE|LE)?")) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The character set is '%s'; expected US-ASCII, ISO-8859-1, UTF-8, UTF-16, UTF-16BE or UTF-16LE"
              .formatted(name));
    }
    Charset source = isEncoding ? StandardCharsets.UTF_8 : Charset.forName(name);
    Charset target = isEncoding ? Charset.forName(name) : StandardCharsets.UTF_8;
    return RowKernels.writeBytes(
        (arguments, row, output) ->
            output.appendBytes(transcodeBytes(getBytes(arguments, row), source, target)));
  }

  private static byte[] transcodeBytes(byte[] bytes, Charset source, Charset target) {
    try {
      ByteBuffer result =
          target.newEncoder().encode(source.newDecoder().decode(ByteBuffer.wrap(bytes)));
      byte[] resultBytes = new byte[result.remaining()];
      result.get(resultBytes);
      return resultBytes;
    } catch (CharacterCodingException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "A value of %d bytes cannot be converted from %s to %s without replacing a character"
              .formatted(bytes.length, source, target),
          e);
    }
  }

  private static Column hashArguments(Column[] arguments, int rowCount) {
    int[] columnIndexes = IntStream.range(0, arguments.length).toArray();
    return new LongColumn(
        rowCount, RowHasher.hashRows(new RowBatch(rowCount, arguments), columnIndexes), null);
  }

  private static Kernel bindDigest(CallSignature call, String algorithm) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new KeelsonException(ErrorCode.UNSUPPORTED, "This JVM has no " + algorithm, e);
    }
    Slice text = new Slice();
    byte[] digits = new byte[2 * digest.getDigestLength()];
    return call.bindBytes(
        "s",
        (arguments, row, output) -> {
          text.readRow(arguments[0], row);
          digest.update(text.data, text.start, text.getLength());
          byte[] hash = digest.digest();
          for (int index = 0; index < hash.length; index++) {
            digits[2 * index] = HEX_DIGITS[hash[index] >> 4 & 0xF];
            digits[2 * index + 1] = HEX_DIGITS[hash[index] & 0xF];
          }
          output.appendBytes(digits);
        });
  }

  /** An integer is written in two's complement, without leading zeros. */
  private static Kernel bindHex(CallSignature call, HexFormat format) {
    if (Types.isString(call.getType(0))) {
      return call.bindBytes(
          "s",
          (arguments, row, output) ->
              output.appendString(format.formatHex(getBytes(arguments, row))));
    }
    // Spark's HEX takes every integer as a BIGINT, unlike PostgreSQL's TO_HEX.
    long mask =
        call.getKind(0) == TypeKind.BIGINT || call.function() == BuiltInScalar.HEX
            ? -1
            : 0xFFFF_FFFFL;
    byte[] digits = new byte[2 * Long.BYTES];
    return call.bindBytes(
        "i",
        (arguments, row, output) -> {
          long value = RowKernels.getLong(arguments[0], row) & mask;
          int position = digits.length;
          do {
            digits[--position] = (byte) format.toLowHexDigit((int) value);
            value >>>= 4;
          } while (value != 0);
          output.appendBytes(digits, position, digits.length);
        });
  }

  private static Kernel bindDecoder(CallSignature call, Function<String, byte[]> decoder) {
    return call.bindBytes(
        "s",
        (arguments, row, output) -> {
          try {
            output.appendBytes(decoder.apply(RowKernels.getString(arguments[0], row)));
          } catch (IllegalArgumentException e) {
            throw new KeelsonException(
                ErrorCode.INVALID_ARGUMENT,
                "%s failed: %s".formatted(call.getFunctionName(), e.getMessage()),
                e);
          }
        });
  }

  private static long drawInteger(long bound) {
    if (bound < 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The bound of rand_integer is %d; expected at least 1".formatted(bound));
    }
    return TaskRandom.getGenerator().nextLong(bound);
  }
}
