# A large key's rows shared one bucket

**Found by.** An independent model tester of the latest stream fixes.

**Symptom.** One event that matched 600,000 rows read 61 GB of state files.

**Cause.** The chunks of a list are in one key group, but a file divided at most one bucket per entry among all key groups. Each chunk's lookup read the whole list.

**Fix.** A file of large entries has one bucket per key group and 256 KiB, which costs up to 3% of its size. The format is unchanged, so existing files improve at their next merge.

**Test.** `RunLayoutTest`.
