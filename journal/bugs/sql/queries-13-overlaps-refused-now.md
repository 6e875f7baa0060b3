# queries-13: OVERLAPS refused NOW() beside a TIMESTAMP

- **Found by:** an independent model tester of SQL answers, connectors and clients.
- **Symptom:** The query was refused for its operand types.
- **Cause:** The fix of functions-1 made NOW() a TIMESTAMP_LTZ, and Calcite finds no common type for periods.
- **Fix:** The instants of a period are cast to TIMESTAMP, which keeps their value in the session zone UTC.
- **Test:** `QueryStructureTest`.
