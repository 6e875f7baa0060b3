# Long lists never expired

**Found by.** An independent model tester of stream state.

**Symptom.** The state of a RANGE window grew linearly with keys of 400 rows each.

**Cause.** A merge sees a list's head and chunks separately, so it never dropped a list with a chunk.

**Fix.** `ListSweeper` scans about 256 KiB of state per barrier, more while it finds expired lists, and deletes those. Dropping single
chunks in merges was rejected, because it would split an open session.

**Test.** `StreamCorrectionTest.longListOfUnusedKeyExpires`.
