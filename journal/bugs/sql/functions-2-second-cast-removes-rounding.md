# functions-2: A second CAST removed the rounding of a quotient

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `CAST(CAST(10.00 / 3 AS DECIMAL(10, 2)) AS DECIMAL(18, 6))` was 3.333333.
- **Cause:** A cast of a quotient changed the type of the division, so the next cast saw a division again.
- **Fix:** The cast merges with a division only if that is its operand in the query.
- **Test:** `FunctionTest`, the casts of a quotient.
