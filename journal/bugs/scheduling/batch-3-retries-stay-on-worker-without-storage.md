# Every retry went to the one worker that could not reach S3

**Found by** an independent model tester of batch scheduling.

**How it showed.** The last task of a job failed 132 times on one worker beside nine idle ones, and the job failed after ten minutes.

**Cause.** An external error did not record its worker, so the dispatcher chose the same fastest idle worker again.

**Fix.** A retry prefers a worker on which the task has not failed, and then the one with the earliest failure. `WorkerOutage` excludes a
worker after three rounds of a failure there and a success elsewhere; counting single failures would exclude healthy workers after every
general outage. Such a task may also get a backup. Two related leads were confirmed and fixed: two workers without a mount failed a job with
two data errors, and draining workers used up the limit on exclusions.

**Test.** `RetrySimulationTest`, from `retriesAStorageErrorOnAnotherWorker` on.
