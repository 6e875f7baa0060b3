# Edits that the manual allows are refused

**Found by** an independent model tester of edits and resumes.

**Symptom.** Five edits were refused: a sink or a dead-letter table that an earlier edit had removed; the removal of the only sink of final rows; a further column in a `CREATE TABLE` of the catalog; and the first `DISTINCT` aggregate of a `HOP` window.

**Cause.** An added sink began at commit 1, although its table had the marker of the same chain of jobs. The watermark had to stay even if no kept state expires. Only an equal `CREATE TABLE` counted as repeated. A `DISTINCT` aggregate changes the state from slices to windows.

**Fix.** The plan keeps the last commit number of each removed sink, and `RemovedSinks` continues it if the table still holds that commit. e39a200f kept no such number, so a sink that it has removed still needs a new table.
The watermark may go with the last expiring operator. The `CREATE TABLE` of a sink may have other columns.

The `DISTINCT` aggregate is still refused: it needs a conversion of each slice into the rows of its open windows.
An attempt that stored final windows without slices was reverted. The edit was still refused, and the state grew with the windows per row, which `StreamPlanTest.stateOfFinalWindowsDoesNotGrowWithWindowsPerRow` forbids.

**Test.** `EditChainTest.addsSinksThatEarlierEditHasRemoved`, `refusesHistoryForSinkThatIsAddedAgain`, `addsColumnToCatalogTableThatScriptCreates` and `StateEditTest.dropsWatermarkOnlyWithAllExpiringState`.
