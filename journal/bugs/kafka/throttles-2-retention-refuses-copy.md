# throttles-2: retention ahead of a topic's copy refused the submission

**Found by** an independent model tester of clients and connectors.

**Symptom.** While records were deleted from a compacted topic more than once a second, 29 of 196 bounded reads from `earliest-offset` or a `timestamp` were refused with `OFFSET_OUT_OF_RANGE`.

**Cause.** The start moves only past records that the copy has already read. If the log start passes a scan's position, `PartitionFetcher` fails with an error code that `InputPinner` does not retry.

**Fix.** Open.

**Test.** `system-tests/known-issues/kafka/retention_refuses_read_from_earliest_offset.py`.
