package dev.keelson.worker.shuffle;

/** Data whose temporary files exist until its reader calls {@link #releaseData}, exactly once. */
public record RetainedData(SliceData data, Runnable releaseAction) {
  /** Wraps data that needs no release. */
  public RetainedData(SliceData data) {
    this(data, () -> {});
  }

  public void releaseData() {
    releaseAction.run();
  }
}
