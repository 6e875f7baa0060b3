# A monitored file whose name is not UTF-8 was never read

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** The status said that the file was being written, without end.

**Cause.** The decoded name has U+FFFD and names no file.

**Fix.** Monitored and batch listings fail and name the file. A URI cannot represent such a name.

**Test.** `DirectoryReaderTest.failsForFileNameThatIsNotUtf8`.
