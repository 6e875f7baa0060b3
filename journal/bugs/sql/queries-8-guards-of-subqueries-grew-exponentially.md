# queries-8: A CASE with six guarded subqueries exceeded the depth limit

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** The query was refused with LIMIT_EXCEEDED.
- **Cause:** Each guard contained the masked operands of all earlier subqueries.
- **Fix:** A masked operand is a column.
- **Test:** `QueryStructureTest`.
