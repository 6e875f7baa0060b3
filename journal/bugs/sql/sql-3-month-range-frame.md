# sql-3: A RANGE frame in months had wrong bounds

- **Found by:** an independent model tester of batch SQL.
- **Symptom:** The frame of March 29 00:00 had 674 of its 697 hourly rows.
- **Cause:** The bound's cursor only advanced, but a timestamp minus a month is not monotonic.
- **Fix:** Such a bound can move back. Its aggregates use the segment tree, or rank counts that move in both directions.
  Cost: logarithmic instead of constant time per row for these frames.
- **Test:** `StagePlannerTest.computesFramesOfMonthsByValue`.
