# A partial copy under 1 KiB was read as a new file

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** A moved file counted twice.

**Cause.** Originals were found only by their complete head.

**Fix.** A short file is compared with the originals that have its first line. Positions store checksums of the first 2, 4, 8 and more
lines, so files that share only a header line are told apart without a read.

**Test.** `CopyDetectorTest.skipsCopyWhileItIsWritten`.
