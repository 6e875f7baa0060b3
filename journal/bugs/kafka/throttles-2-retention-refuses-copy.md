# throttles-2: retention ahead of a topic's copy refused the submission

**Found by** an independent model tester of clients and connectors.

**Symptom.** While records were deleted from a compacted topic more than once a second, 29 of 196 bounded reads from `earliest-offset` or a `timestamp` were refused with `OFFSET_OUT_OF_RANGE`.

**Cause.** The start moves only past records that the copy has already read. If the log start passes a scan's position, `PartitionFetcher` fails with an error code that `InputPinner` does not retry.

**Fix.** `TopicCopier` reports that failure as `INPUT_CHANGED` if the log start has passed only movable starts, so the leader plans the job again, up to ten times.
Skipping the deleted offsets within the scan would save the repeated copy, but the checks for expired tombstones and omitted keys cover only records that the copy has read.

**Test.** `KafkaBatchReadTest.copyIsRepeatedIfRetentionDeletesUnreadRecordsAfterMovableStart`.
