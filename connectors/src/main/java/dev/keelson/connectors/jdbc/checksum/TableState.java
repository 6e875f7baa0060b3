package dev.keelson.connectors.jdbc.checksum;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * What a stream job's marker records about its table.
 *
 * @param checksum covers the rows at the job's start, changed by each of Keelson's commits
 * @param columnDigest identifies the hashed columns; 0 if the role cannot read them
 * @param origin changes when the marker table is restored from a dump
 * @param precedingId the transaction id before those of the last commit's rows
 * @param horizonId a row with a later transaction id is not known to be as old as the last commit
 * @param addedRowCount by how many rows the last commit has enlarged a table that had rows
 * @param typeBits selects the hashed text of each column; absent in the markers of e39a200f
 * @param columnNumbers the {@code attnum} of each hashed column, which a rename keeps; may be empty
 */
public record TableState(
    RowChecksum checksum,
    boolean hasRows,
    long columnDigest,
    long origin,
    TableStorage.Files files,
    long precedingId,
    long horizonId,
    long addedRowCount,
    OptionalLong typeBits,
    List<Long> columnNumbers) {

  /** {@code details} is the result of {@link #formatDetails}. */
  public static TableState parseState(RowChecksum checksum, boolean hasRows, String details) {
    long[] numbers = Splitter.on(',').splitToStream(details).mapToLong(Long::parseLong).toArray();
    return new TableState(
        checksum,
        hasRows,
        numbers[0],
        numbers[1],
        new TableStorage.Files(numbers[2], numbers[3]),
        numbers[4],
        numbers[5],
        numbers[6],
        numbers.length > 7 ? OptionalLong.of(numbers[7]) : OptionalLong.empty(),
        Arrays.stream(numbers).skip(8).boxed().toList());
  }

  /** Returns the components for which the marker table has no column. */
  public String formatDetails() {
    return Longs.join(
            ",",
            columnDigest,
            origin,
            files.maxOid(),
            files.digest(),
            precedingId,
            horizonId,
            addedRowCount)
        + (typeBits.isPresent() ? "," + typeBits.getAsLong() : "")
        + columnNumbers.stream().map(number -> "," + number).collect(Collectors.joining());
  }
}
