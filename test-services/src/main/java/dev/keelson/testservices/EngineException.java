package dev.keelson.testservices;

/** Another engine has refused a request. The message is that engine's, and it remains usable. */
public final class EngineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  EngineException(String message) {
    super(message);
  }
}
