package dev.keelson.connectors.file.monitor;

/**
 * Only the user can tell whether a file's text is new input. Unlike a change of a file during a
 * scan, which has the same error code, a later scan cannot resolve this.
 */
final class AmbiguousTextException extends RuntimeException {
  private static final long serialVersionUID = 1;

  AmbiguousTextException(String message) {
    super(message);
  }
}
