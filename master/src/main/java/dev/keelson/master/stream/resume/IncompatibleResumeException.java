package dev.keelson.master.stream.resume;

/**
 * A plan would give wrong results from the checkpoint that it is to resume. The message is a clause
 * that says why.
 */
public final class IncompatibleResumeException extends Exception {
  private static final long serialVersionUID = 1;

  public IncompatibleResumeException(String reason) {
    super(reason);
  }
}
