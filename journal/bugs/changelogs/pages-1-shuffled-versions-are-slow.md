# Many unordered versions of one key made a temporal join slow

**Found by** an independent model tester of the fixes for stream state.

**Symptom.** 40,000 shuffled versions of one key took 24 to 29 s, against 6 to 10 s on e39a200f, in two runs each on a loaded machine. In order they took 9 s. The rows were right.

**Cause.** A cost of the fix for [cdc-10](cdc-10-versions-of-one-key-exhaust-heap.md). `VersionEditor` rewrote a page of 64 KB for nearly every version.

**Fix.** The operator sorts each batch's consecutive new rows of a key by time, so it rewrites a page once per batch. Deletions and possibly late versions keep their positions, because their order matters.
12,000 shuffled versions of 500 bytes allocated 21 times as many bytes as ordered ones, and now 1.9 times.

**Test.** `VersionOrderTest.rewritesEachPageOncePerBatchOfShuffledVersions`, which counts allocated bytes.
