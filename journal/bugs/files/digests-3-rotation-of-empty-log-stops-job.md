# digests-3: the rotation of an empty log stops a job

**Found by** an independent model tester of recent fixes.

**Symptom.** A job started on `a.json.1` and an empty `a.json`. After the next rotation it stopped at the repeated text of `a.json.2.gz`.

**Cause.** `CopyDetector.isDisplacedByRotation` needs a known file that was renamed from `a.json`, and an empty file is not known.

**Fix.** Open.

**Test.** `system-tests/known-issues/files/rotation_of_empty_log_stops_job.py`.
