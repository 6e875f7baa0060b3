# A narrowed retained column refused an unchanged script

**Found by.** An independent model tester of stream edits, resumes and watermarks.

**Symptom.** The resume was refused after a retained table's column had changed from BIGINT to INT.

**Cause.** The implicit cast counted as a [cast to the former type](admin-10-upgrade-step-cannot-resume.md), so the job did not keep its plan. A test had shown that, and its input had been changed instead.

**Fix.** Only an edited script is compared in that way. The test has its input again.

**Test.** `ResumedStreamTest.keptPlanNeverReadsEarlierRowsOfTableThatItMustReload`.
