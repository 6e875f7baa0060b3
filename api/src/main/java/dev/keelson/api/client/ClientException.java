package dev.keelson.api.client;

/** A request to the masters that did not succeed. */
public final class ClientException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What the caller can assume about the failed request. */
  public enum Kind {
    /** The masters could not perform the request, or none of them is reachable. */
    FAILED(1),
    /** The request, its token or its SQL is invalid. */
    INVALID_REQUEST(2),
    /** The masters have no quorum. The request had no effect and is safe to retry. */
    NO_QUORUM(75),
    /** The request may have taken effect. Retry a submission with the same request id. */
    OUTCOME_UNKNOWN(76);

    private final int exitStatus;

    Kind(int exitStatus) {
      this.exitStatus = exitStatus;
    }

    /** Returns the exit status of a command that fails in this way. */
    public int getExitStatus() {
      return exitStatus;
    }
  }

  private final Kind kind;
  private final String code;

  ClientException(Kind kind, String code, String message) {
    super(message);
    this.kind = kind;
    this.code = code;
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns the stable name of the error. */
  public String getCode() {
    return code;
  }
}
