# Reading a result exhausted the leader's heap

**Found by.** An independent model tester of clients and guards.

**Symptom.** 5,000 sorted rows of 2,000 columns ended two of three masters.

**Cause.** A page held at least one whole batch as strings, and nothing bounded concurrent reads.

**Fix.** Workers write small blocks. The leader writes JSON row by row, and a page can end within a block. `ResultMemory` is reserved before
each allocation and held until the page is sent. The cost is that reads can wait, and that a row is refused if its conservative estimate
exceeds half of the heap. The estimate does not cover the expansion of a dictionary in a block that an earlier release wrote,
as `ResultReaderTest.decodesDictionaryOfEarlierReleaseBeyondTheHeapLimit` shows.

**Test.** `ResultReaderTest`.
