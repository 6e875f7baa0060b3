# resume-5: the upgrade fails a running TUMBLE job with 2,000 keys

**Found by** an independent model tester of the fixes to stream state and commits. **Not fixed.** The script is in `system-tests/known-issues/resume/`.

- Class: availability. Regression from 272d3c3b: a documented cost of the fix of stream-1; 272d3c3b duplicated rows instead. Promise: UPG1.
- Actual: `FAILED INVALID_OPTION` until an operator queries the sink and resumes with `stream.resume.last-final-time`. That procedure gives exactly the expected 62,000 rows.
- Cause: `execution/stream/FinalizeOperator.discardEmittedRows`.
- Script: `upgrade_fails_final_rows_job.py`. 3 of 5 runs showed it; the control passed.
