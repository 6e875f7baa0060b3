package dev.keelson.storage.throttling;

/** The server asks for a lower request rate. This is no SDK exception, so the SDK won't retry. */
final class ThrottledException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ThrottledException(String response) {
    super(response, null, false, false);
  }
}
