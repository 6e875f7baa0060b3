# functions-13: MEDIAN and PERCENTILE_CONT were not exact

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** The median of equal prices 705.37 was 705.3699999999999.
- **Cause:** A DECIMAL was rounded twice on its way to DOUBLE, and the interpolation rounded three times.
- **Fix:** Percentiles interpolate with BigDecimal, and round once. The arguments of statistics are converted by CAST. A
  stream job of an earlier release keeps the earlier behavior through its SQL version (`InitialSqlVersionTest`).
- **Test:** `QueryStructureTest`.
