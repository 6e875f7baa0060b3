# A changed file blocked every resume

**Found by.** An independent model tester of the stream state fixes, before their release.

**Symptom.** `totals JOIN depots` could not resume after a depot was added to a JSON file.

**Cause.** A retained table was only a list of splits, and a plain file keeps no earlier version. The restart of a running job failed for the same reason.

**Fix.** The first task of each stage writes the rows that it scans to the storage (`BoundedScans`), and checkpoints refer to that copy as to
a state file. A scan with the same columns and splits reads the copy. That also covers Delta files that another engine deletes, and a running job of an
earlier release, which a copy at submission would not. It costs one upload of the scanned columns at the job's first start, and their storage.

An earlier fix read such a file again, which left [stale sink rows](stream-5-stale-row-in-keyed-sink.md).

**Test.** `StreamCorrectionTest.restoresRowsOfJoinedFileThatHasChanged`, `ResumedStreamTest.retainsCopyOfFileThatFiltersKeyedSink` and
`readsTableAgainThatNoStateDependsOn`.
