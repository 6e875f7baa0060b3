package dev.keelson.worker.batch;

/** Controls a started attempt. Both requests take effect at the task's next batch. */
interface RunHandle {
  void cancelRun();

  void setSuspended(boolean isSuspended);
}
