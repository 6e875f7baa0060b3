package dev.keelson.columnar;

/** Stable error codes. Names are stored and sent to clients, so they never change. */
public enum ErrorCode {
  SYNTAX_ERROR(Category.REQUEST),
  INVALID_SQL(Category.REQUEST),
  UNSUPPORTED(Category.REQUEST),
  INVALID_OPTION(Category.REQUEST),
  LIMIT_EXCEEDED(Category.REQUEST),
  SCHEMA_MISMATCH(Category.REQUEST),
  INCOMPATIBLE_STATE(Category.REQUEST),
  UNACCEPTED_CHANGE(Category.REQUEST),

  NUMERIC_OVERFLOW(Category.DATA),
  DIVISION_BY_ZERO(Category.DATA),
  INVALID_CAST(Category.DATA),
  INVALID_ARGUMENT(Category.DATA),
  MALFORMED_INPUT(Category.DATA),
  PATH_NOT_FOUND(Category.DATA),
  INPUT_CHANGED(Category.DATA),
  OFFSET_OUT_OF_RANGE(Category.DATA),
  FUNCTION_FAILED(Category.DATA),
  ACCESS_DENIED(Category.DATA),
  SINK_CONFLICT(Category.DATA),
  /** Another cluster has fenced this one from the table, so no write of this one can arrive. */
  SINK_TAKEN_OVER(Category.DATA),
  ROW_REJECTED(Category.DATA),

  OUT_OF_MEMORY(Category.RESOURCE),
  LOCAL_DISK_FAILURE(Category.RESOURCE),
  TASK_TIMEOUT(Category.RESOURCE),
  WORKER_CRASHED(Category.RESOURCE),

  SERVICE_UNAVAILABLE(Category.EXTERNAL),
  OPERATION_STALLED(Category.EXTERNAL),

  CORRUPT_DATA(Category.INTERNAL),
  STALE_EPOCH(Category.INTERNAL),
  CANCELLED(Category.INTERNAL),
  RECOVERY_EXHAUSTED(Category.INTERNAL),
  INTERNAL_ERROR(Category.INTERNAL);

  /** What caused an error, which determines whether a retry can succeed. */
  public enum Category {
    /** The script or its options are wrong. */
    REQUEST,
    /** The input or user code fails in the same way on every attempt. */
    DATA,
    /** One worker lacks a resource; another worker may succeed. */
    RESOURCE,
    /**
     * Storage, Kafka or a database is unreachable, or a thread hangs; a later attempt may succeed.
     */
    EXTERNAL,
    INTERNAL
  }

  private final Category category;

  ErrorCode(Category category) {
    this.category = category;
  }

  public Category getCategory() {
    return category;
  }

  /** Returns whether a table itself has refused a commit, so that no worker could apply it. */
  public boolean isSinkRejection() {
    return this == ROW_REJECTED
        || this == SINK_CONFLICT
        || this == SINK_TAKEN_OVER
        || this == SCHEMA_MISMATCH;
  }
}
