# functions-3: DATE(timestamp, zone) ignored the zone

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** Totals by `DATE(scanned, 'Europe/Warsaw')` were by UTC days.
- **Cause:** Calcite's `DATE` has several overloads, and the translator read only the first operand.
- **Fix:** The undocumented overloads are refused, and the error names `DATE(t AT TIME ZONE zone)`.
- **Test:** `RefusalTest`.
