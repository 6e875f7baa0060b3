# A growing JSON file of a pruned partition failed a query

**Found by** an independent model tester of file readers.

**Symptom.** Planning failed with `INPUT_CHANGED` for a file that the query did not read.

**Cause.** The envelope check samples the whole table, and ignored only malformed input.

**Fix.** It skips a file after any data error, including a change, a deletion and denied access. An outage still fails it.

**Test.** `TextVariantsTest.plansJsonScanAfterSampledFileHasGrown`.
