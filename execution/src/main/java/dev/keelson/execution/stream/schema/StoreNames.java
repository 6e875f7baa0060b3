package dev.keelson.execution.stream.schema;

import dev.keelson.protocol.control.OperatorSnapshot;

/**
 * The names of the stores of stateful operators. Checkpoints contain them, so they never change.
 */
public final class StoreNames {
  /** The rows that a DISTINCT has emitted. */
  public static final String SEEN_ROWS = "seen-rows";

  /** For each row of a DISTINCT with filters, one bit per filter that it has passed. */
  public static final String PASSED_FILTERS = "passed-filters";

  /** The aggregate states of the slices of windows that are not yet final. */
  public static final String SLICES = "slices";

  /** The count of each row that is not yet final. */
  public static final String ROW_COUNTS = "row-counts";

  /** Has a key once an operator without keys has emitted its result for an empty input. */
  public static final String START_MARKER = "start-marker";

  /** The rows that an {@code OverflowPolicy} has set aside, and the first of them in each order. */
  public static final String OVERFLOW_ROWS = "overflow-rows";

  public static final String OVERFLOW_BOUNDS = "overflow-bounds";

  /** The pages of the keys whose rows are in trees instead of the list of their input. */
  public static final String ORDERED_ROWS = "ordered-rows";

  /** For each key of a changelog, its position and its current row. */
  public static final String LATEST_CHANGES = "latest-changes";

  /** The versions of each key of a temporal join. */
  public static final String VERSIONS = "versions";

  /** The versions that do not fit in their key's entry in {@link #VERSIONS}. */
  public static final String VERSION_PAGES = "version-pages";

  /** The rows of a temporal join whose versions may still arrive. */
  public static final String PENDING_EVENTS = "pending-events";

  /**
   * The total weight of each row whose change no sink has yet, because a source is between two
   * versions.
   */
  public static final String HELD_CHANGES = "held-changes";

  /** The number and the count of copies of each row of a materialized view. */
  public static final String ROW_IDS = "row-ids";

  private StoreNames() {}

  /** Returns the name of the store with the rows of input {@code inputIndex}. */
  public static String getInputName(int inputIndex) {
    return "input-" + inputIndex;
  }

  /** Returns the id of a store in a checkpoint. */
  public static String formatStoreId(String operatorId, String storeName) {
    return operatorId + "/" + storeName;
  }

  public static String getOperatorId(OperatorSnapshot store) {
    return store.getOperatorId().substring(0, store.getOperatorId().indexOf('/'));
  }

  public static String getStoreName(OperatorSnapshot store) {
    return store.getOperatorId().substring(store.getOperatorId().indexOf('/') + 1);
  }
}
