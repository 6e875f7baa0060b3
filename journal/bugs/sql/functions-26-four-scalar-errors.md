# functions-26: Errors in TRUNC, NANVL, the zone CET and interval scaling

- **Found by:** an independent model tester of functions, casts and name binding.

| Symptom | Cause | Fix |
|---|---|---|
| `TRUNC(CAST(0.7 AS REAL), 1)` was 0.6. | The REAL was rounded as the text of a DOUBLE. | It is rounded as its own shortest text. |
| `NANVL(x, NULL)` was NULL for every `x`. | The kernel propagated the NULL of an unused argument. | Only the selected argument counts. |
| `AT TIME ZONE 'CET'` had daylight saving time. | Java reads the name as a region. | The four European abbreviations are fixed offsets there, as in PostgreSQL. Spark's functions keep the region. |
| `INTERVAL '100 months' * 0.07` failed. | The product of doubles is 7.000000000000001. | A whole number within two units in the last place is accepted. |

- **Test:** `FunctionTest`. `InitialSqlVersionTest` checks that SQL version 0 keeps its results.
