# inputs-7: a job that starts on a rotated log stops at the next rotation

**Found by** an independent model tester of clients and connectors.

**Symptom.** A job started on a directory with `a.json.1`. The next rotation compressed that file to `a.json.2.gz`, as logrotate's `delaycompress` does. The job stopped at repeated text.

**Cause.** `CopyDetector.mayBePredecessor` needs the file's first or latest name as a prefix of the successor's, and the job never saw it as `a.json`.

**Fix.** `a.json.2.gz` also succeeds a missing `a.json.1` if a known file has been renamed from `a.json` to `a.json.1`. That rename shows a rotation, which moves the former `a.json.1` to the next number.
As for every successor, only text that equals the original's is skipped, and an original has one successor, so a second equal file is still repeated text.

A shared stem alone was rejected: a producer's numbered files can have equal events, which would be skipped. So a job that misses two such rotations still stops, as the manual says.

**Test.** `CopyDetectorTest.continuesCompressedSuccessorOfLogThatWasFirstSeenRotated` and `stopsAtEqualNumberedFileThatNoRotationExplains`.
