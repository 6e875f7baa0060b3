# batch-2: LIMIT returned other rows below 32 workers

- **Found by:** an independent model tester of batch recovery.
- **Symptom:** A LIMIT below a selective join changed its rows when one of 32 workers died.
- **Cause:** `SplitInterleaving` permuted the splits of a scan whose order the limit relies on.
- **Fix:** Neither the splits nor the tasks below a HEAD are permuted.
- **Test:** `StagePlannerTest.limitsRowsInTheOrderOfTheFiles`.
