# overwrites-4: A stream job refused a Java function as the default of LAG

- **Found by:** an independent model tester of the fixes of functions-9 and queries-2, which caused it.
- **Symptom:** The script was refused at submission. So was a correlated subquery with a function that reads a constant `Map.of(...)`.
- **Cause:** The default had moved above the window, whose rows a stream updates. `PurityAnalysis` took every static collection for mutable.
- **Fix:** A stream computes such a default before the window again. A constant from `of` or `copyOf` with immutable elements is immutable.
- **Test:** `QueryStructureTest.plansJavaFunctionAsDefaultOfLagInStream` and `PurityAnalysisTest`.
