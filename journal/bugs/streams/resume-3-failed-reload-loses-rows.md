# A failed reload discarded the retained rows

**Found by.** An independent model tester of the stream state fixes, before their release.

**Symptom.** After a resume with `unchanged` failed on its checksum, every later resume failed too.

**Cause.** The successor took the unverified splits of the failed job.

**Fix.** The retained splits come from the last job whose tables were verified, while it is in the history, and its pins are inherited.

**Test.** `ResumedStreamTest.reloadsRetractedTableOnlyWithVerification`.
