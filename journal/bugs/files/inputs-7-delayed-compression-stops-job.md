# inputs-7: a job that starts on a rotated log stops at the next rotation

**Found by** an independent model tester of clients and connectors.

**Symptom.** A job started on a directory with `a.json.1`. The next rotation compressed that file to `a.json.2.gz`, as logrotate's `delaycompress` does. The job stopped at repeated text.

**Cause.** `CopyDetector.mayBePredecessor` needs the file's first or latest name as a prefix of the successor's, and the job never saw it as `a.json`.

**Fix.** Open.

**Test.** `system-tests/known-issues/files/delayed_compression_stops_job.py`.
