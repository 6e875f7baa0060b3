package dev.keelson.master.request;

/** A client's request that had no effect, with the HTTP status and the code of the response. */
public final class RequestRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why a request is refused. The name is the code that the client sees. */
  public enum Reason {
    INVALID_REQUEST(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    INVALID_STATE(409),
    /** See {@link RequestGate}. The client repeats the request with the current generation. */
    STALE_GENERATION(412),
    REQUEST_TOO_LARGE(413),
    NOT_LEADER(421),
    TOO_MANY_JOBS(429),
    NO_QUORUM(503),
    IDENTITY_PROVIDER_UNAVAILABLE(503),
    /** The one exception: the request may have had a part of its effect. */
    OUTCOME_UNKNOWN(504);

    private final int httpStatus;

    Reason(int httpStatus) {
      this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
      return httpStatus;
    }
  }

  private final Reason reason;

  public RequestRefusedException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
