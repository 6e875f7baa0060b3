# L34: a failed job shows a progress of 100%

**Found by** a trial of the job status under faults.

**Symptom.** A batch job whose rows PostgreSQL rejected was `FAILED` with a progress of 100%.

**Cause.** The progress covers only the tasks, and a commit fails after the last of them.

**Fix.** A job that has ended without success reports at most 99%. The event table still shows only the last 100 events.

**Test.** `JobSummaryTest.jobThatFailsAfterItsLastTaskIsIncomplete`.
