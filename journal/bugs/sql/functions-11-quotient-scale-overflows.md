# functions-11: The scale of a quotient made small sums overflow

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `SUM(fee / quantity)` of 11,000 overflowed DECIMAL(38, 34).
- **Cause:** A quotient with a wide divisor gave all spare digits to its scale.
- **Fix:** The scale is at most 20, or that of an operand. Cost: such quotients have fewer fractional digits, unless a CAST
  asks for them. A stream job of an earlier release keeps the earlier behavior through its SQL version
  (`InitialSqlVersionTest`).
- **Test:** `QueryStructureTest`.
