# recheck-5: publish-6 remains for small averages and large sums

**Found by** an independent model tester of the fixes to stream state and commits. **Not fixed.** The script is in `system-tests/known-issues/recheck/`.

- Class: refuses ordinary input, with a clear error. Regression from 272d3c3b: yes; docs/postgresql.md has the rule. Promise: SQL1.
- Trigger: `SELECT *` without a column list, on an average of 1 / 30,000 (24 decimals) or a sum of 10^18. DECIMAL(38, 18) held the latter.
- Cause: `connectors/jdbc/metadata/PostgresTypes.inferSourceType` chooses DECIMAL(38, 20).
- Script: `small_average_is_unreadable.py`.
