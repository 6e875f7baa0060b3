# recheck-4: resume-4 remains if an aggregation follows the join

**Found by** an independent model tester of the fixes to stream state and commits. **Not fixed.** The script is in `system-tests/known-issues/recheck/`.

- Class: lost state. Regression from 272d3c3b: yes; docs/streaming.md describes the limit. Promises: STR6, UPG2.
- Trigger: `totals JOIN depots ... GROUP BY name`; `depots.json` gains a row that no event has matched.
- Expected: 1005 cents, as at 272d3c3b with `reload-tables = 'true'`. Actual: all three modes fail or are refused.
- Cause: `execution/stream/TableChecksum` covers unmatched rows, and files are not copied, as in resume-4.
- Script: `aggregated_table_blocks_resume.py`.
