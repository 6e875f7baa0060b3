# Cleanup deleted files that an unfinished job read

**Found by** an independent model tester of tables, directories and storage.

**Symptom.** A queued reader failed with `INPUT_CHANGED`.

**Cause.** Pins were keyed by the spelling of the path. A file whose tombstone another engine's checkpoint had dropped counted as an orphan.

**Fix.** Pins use the canonical path. Unreferenced files stay while a pin or `vacuum.retention` reaches further back than the tombstones
that other engines keep.

**Test.** `DeltaFileRetentionTest.keepsFilesThatJobReadsThroughSymbolicLink` and `keepsPinnedFileWhoseTombstoneWasDropped`.
