# Spark misread non-ASCII partition directories

**Found by** an independent model tester of clients and connectors.

**Symptom.** `München` was read as `MÃ¼nchen`.

**Cause.** Each UTF-8 byte was escaped, and Spark decodes each escape as one character.

**Fix.** Only ASCII characters are escaped. Both forms are read. Spark still refuses the directory of an empty string, because its layout
can only store that value as NULL.

**Test.** `TextVariantsTest.escapesOnlyAsciiInPartitionDirectories`.
