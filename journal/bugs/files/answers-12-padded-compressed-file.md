# A compressed file with trailing zeros was reported as corrupt

**Found by** an independent model tester of the SQL and file fixes.

**Symptom.** A file that gzip accepts was refused.

**Cause.** Since the fix of formats-5, each byte after a stream had to start another one.

**Fix.** Zeros and line breaks after a gzip, bzip2 or deflate stream are skipped. A stream after them is read, and other bytes still fail.

**Test.** `TextVariantsTest.readsAllConcatenatedStreamsOrFails`.
