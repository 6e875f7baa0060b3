# A result with a large array was refused

**Found by.** An independent model tester of the scheduling and client fixes.

**Symptom.** A leader with 2 GB refused an array of 3,100,000 numbers, whose text has 9 MB.

**Cause.** Formatting created objects for every element, so `ResultReader` reserved about 250 bytes for each.

**Fix.** The leader writes a nested value to the page one scalar at a time, and reserves as much per encoded byte as for a string.

**Test.** `ResultReaderTest.readsLargeArrayWithoutAnObjectPerElement` and `escapesTextOfNestedValues`.
