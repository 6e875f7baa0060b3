package dev.keelson.connectors.jdbc.metadata;

/**
 * The steps of a pipelined transaction have run ahead of a result that they did not expect. The
 * caller rolls the transaction back, and repeats it.
 */
public final class PipelineAbortedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PipelineAbortedException(String message) {
    super(message);
  }

  PipelineAbortedException(Exception cause) {
    super(cause.getMessage(), cause);
  }

  /**
   * If true, the predictions have been corrected. Otherwise a statement or an action has failed.
   */
  public boolean isWrongPrediction() {
    return getCause() == null;
  }
}
