# A file with only a header record stalled a monitored directory

**Found by** an independent model tester of file readers.

**Symptom.** Beside 10,000 short files with that first line, later files took up to 25 s.

**Cause.** For each possible original, the search for recurring text visited all positions with the first line.

**Fix.** The texts are counted once per new file and scan.

**Test.** No Java test, because only the duration changes. `DirectoryReaderTest` covers the results for recurring text.
