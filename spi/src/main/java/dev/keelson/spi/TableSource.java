package dev.keelson.spi;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TableCopy;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.RowOrigins;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.spi.read.TableCopier;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * A table to read. The planner uses one instance per table and job, and the instance pins the
 * table's version at its first I/O, so every scan in a job sees the same rows.
 */
public sealed interface TableSource {
  /** Returns the declared columns, or infers them from the table. */
  List<Field> getColumns();

  /**
   * Tells, before the splits are listed, that a query selects all columns but some, as with {@code
   * * EXCEPT}. A read then fails if the table has a column that {@link #getColumns} has missed.
   */
  default void requireCompleteSchema() {}

  /**
   * Tells, before the splits are listed, that a query of the table has a plain {@code *}. A read of
   * all columns then stands for all of the table's values, including those of unnamed fields.
   */
  default void recordStar() {}

  /** A table with a fixed set of rows. */
  non-sealed interface Bounded extends TableSource {
    /**
     * Divides the table into its smallest independently readable parts; a task reads several.
     *
     * @param columns indexes of the columns that will be read
     * @param conditions conjuncts over all of the table's columns. The source may omit splits that
     *     cannot match, and the engine still filters the rows.
     */
    List<Split> listSplits(int[] columns, List<Expression> conditions);

    /** Tells, before the splits are listed, that the job can divide a split that has parts. */
    default void allowParts() {}

    /**
     * On a worker, returns the splits that make up the parts {@code [start, end)} of {@code split}.
     * They have no parts themselves.
     */
    default List<Split> listParts(ByteString split, int start, int end, int[] columns) {
      throw new IllegalArgumentException("The split has no parts");
    }

    /**
     * On a worker, returns a test that is false only for splits without a row that satisfies {@code
     * conditions}, which are as in {@link #listSplits}. One thread calls the test.
     */
    default Predicate<ByteString> createSplitFilter(List<Expression> conditions) {
      return _ -> true;
    }

    /**
     * Estimates, for a column with the LONG layout, the fraction of rows whose stored value is from
     * {@code min} to {@code max}, among the splits that may have such a row.
     */
    default OptionalDouble estimateRangeFraction(int column, long min, long max) {
      return OptionalDouble.empty();
    }

    /** Returns an estimated upper bound of a column's distinct count, if statistics give one. */
    default OptionalLong estimateDistinctCount(int column) {
      return OptionalLong.empty();
    }

    /**
     * Returns whether few values of a string column seem to repeat. It only informs plan choices.
     */
    default boolean hasMostlyDistinctValues(int column) {
      return false;
    }

    /**
     * Returns, after the splits are listed, nothing unless the table is a set of files without a
     * commit log.
     *
     * @param conditions as in {@link #listSplits}
     * @param fileFilter tests a file by the value, as one row, that a column index has in all of
     *     its rows
     */
    default Optional<Delivery> findDelivery(
        List<Expression> conditions, Predicate<IntFunction<Optional<Column>>> fileFilter) {
      return Optional.empty();
    }

    /**
     * Returns the URI of an empty file that {@code conditions} select, or of the table's empty
     * directory, unless the table is optional or its writer has marked the output as finished.
     */
    default Optional<String> findEmptyExport(List<Expression> conditions) {
      return Optional.empty();
    }

    /** Throws if the table's columns rest on an assumption that is good enough only for a query. */
    default void checkStorableColumns() {}

    /** Returns, after the splits are listed, what the user must know about the pinned version. */
    default List<String> listWarnings() {
      return List.of();
    }

    /** Opens a reader of {@code splits}, which accounts for its buffers in {@code memory}. */
    default SplitReader openSplits(
        List<ByteString> splits, int[] columns, MemoryReservation memory) {
      Iterator<ByteString> remainingSplits = splits.iterator();
      return output -> readSplit(remainingSplits.next(), columns, output);
    }

    /** Reads one split on a worker. The split determines the rows, or the read fails. */
    void readSplit(ByteString split, int[] columns, BatchConsumer output);
  }

  /** A table with {@link TableCapability#REMOVES_ROWS}. Its scans can emit {@link RowIds}. */
  interface Correctable extends Bounded {
    /** Returns all columns of the pinned version, whichever of them the definition declares. */
    List<Field> getStoredColumns();

    List<String> getPartitionColumnNames();

    /** Returns the columns of the primary key that the table has stored, if any. */
    List<String> getKeyColumnNames();

    /** Returns the number of the pinned version. */
    long getVersionNumber();
  }

  /**
   * A table that keeps no old versions, so that only a copy can pin it. Its splits refer to a copy
   * in storage, which a worker makes after planning and before the submission is logged.
   */
  interface Copied extends Bounded {
    /** Returns, without I/O, whether every job reads a copy of the table. */
    default boolean isAlwaysCopied() {
      return true;
    }

    /** Returns, after planning, whether the listed splits refer to a copy. */
    default boolean needsCopy() {
      return true;
    }

    /**
     * Returns, after planning, the connector's fields of the copy. Its URI is unique to this
     * instance.
     */
    TableCopy describeCopy();

    /** Creates a copier on a worker, without I/O. */
    TableCopier createCopier(TableCopy copy);
  }

  /** A table that grows, as a set of named partitions that each have a position. */
  non-sealed interface Unbounded extends TableSource {
    /** Returns the number of readers that the table can keep busy. */
    int getMaxParallelism();

    /**
     * Returns whether the number of positions grows without a bound. Checkpoints then keep them in
     * the storage. Only the first reader may have positions.
     */
    default boolean hasGrowingPositions() {
      return false;
    }

    /**
     * Returns whether the readers also delete rows. Each batch then has a further, last BIGINT
     * column: 1 inserts the row, and -1 deletes an equal row that was inserted earlier. The changes
     * between two barriers may come in any order. The engine stores no rows for such a source, and
     * its WATERMARK bounds no state.
     */
    default boolean emitsRetractions() {
      return false;
    }

    /** Returns the positions at which a new job starts. They are logged before any read. */
    Map<String, ByteString> resolveStartPositions();

    /**
     * On a worker, tells that the sinks show the records before {@code positions}. It may block.
     * Calls can be omitted, and a failure does not affect the job.
     */
    default void reportVisiblePositions(Map<String, ByteString> positions) {}

    /**
     * Opens one of {@code readerCount} readers, which divide the partitions among themselves.
     *
     * @param positions those of all readers at the restored checkpoint. A partition without one is
     *     new, and is read from its beginning.
     */
    StreamReader openReader(
        int[] columns,
        int readerIndex,
        int readerCount,
        Map<String, ByteString> positions,
        MalformedRecordHandler malformedRecordHandler);

    /**
     * Emits the share of one of {@code readerCount} readers in the records between two sets of
     * checkpointed positions, and returns its count of records. It waits for an unreachable table.
     *
     * @param outputFactory returns the consumer of the rows that have the given origins
     */
    default long replayRecords(
        int[] columns,
        int readerIndex,
        int readerCount,
        Map<String, ByteString> startPositions,
        Map<String, ByteString> endPositions,
        MalformedRecordHandler malformedRecordHandler,
        Function<RowOrigins, BatchConsumer> outputFactory) {
      throw new UnsupportedOperationException("The table lacks the capability REPLAYS_RECORDS");
    }
  }
}
