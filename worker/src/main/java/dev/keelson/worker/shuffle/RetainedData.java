package dev.keelson.worker.shuffle;

/** Data whose temporary files exist until its reader calls {@link #releaseData}, exactly once. */
record RetainedData(SliceData data, Runnable releaseAction) {
  /** Wraps data that needs no release. */
  RetainedData(SliceData data) {
    this(data, () -> {});
  }

  void releaseData() {
    releaseAction.run();
  }
}
