package dev.keelson.spi.option;

/** The jobs on which an option takes effect. Every other job refuses the option. */
public enum JobKind {
  BATCH,
  STREAM,
  ANY;

  public boolean includesJob(boolean isStream) {
    return switch (this) {
      case BATCH -> !isStream;
      case STREAM -> isStream;
      case ANY -> true;
    };
  }
}
