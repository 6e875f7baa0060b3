# Concatenated compressed streams were dropped

**Found by** an independent model tester of file formats.

**Symptom.** Two of four rows were read from `.deflate` and damaged `.gz` files, and `.bz2` was reported as corrupt.

**Cause.** The decoders stop after one stream or ignore trailing bytes.

**Fix.** gzip and bzip2 use Apache Commons Compress, which reads all streams and refuses other bytes, including zero padding. The inflater
restarts after each zlib stream. The library adds 1 MB.

**Test.** `TextVariantsTest.readsAllConcatenatedStreamsOrFails`.
