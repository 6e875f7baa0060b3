# A job in the backlog of a compacted topic fails after the upgrade

**Found by** an independent model tester of the commit fixes, before a release.

**Symptom.** A job of 272d3c3b reported records as lost that were compacted before its submission.

**Cause.** Its positions lack the partition's end at the job's start, which was taken as 0.

**Fix.** The end in the first response after the upgrade replaces it. Records that were appended before then can still be compacted without an
error, as in that release.

**Test.** `KafkaClusterTest.skipsOnlyCompactedRecordsThatPrecedeTheJob`.
