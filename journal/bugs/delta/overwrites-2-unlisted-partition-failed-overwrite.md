# overwrites-2: A partition that `day IN (subquery)` excludes failed the overwrite

- **Found by:** an independent model tester of the fix of rewrites-2, which caused it.
- **Symptom:** `amount > 30 AND day IN (SELECT day FROM scans WHERE amount < 0)` was refused for an unlisted day without large amounts.
- **Cause:** The list counted as computed from the filtered rows if both filters read the same column.
- **Fix:** None. Requiring the same filter silently kept erased rows (retest-4), and was undone. The error names the option.
- **Remaining:** The latest days of the filtered rows are such a list. It lacks an emptied day whether or not that day is among the latest, so the job needs the option.
- **Test:** `OverwriteTest.leavesScannedPartitionUnwrittenOnlyWithOption`.
