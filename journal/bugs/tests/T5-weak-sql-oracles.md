# T5, T6 and T9: The SQL oracles accepted wrong numbers

- **Found by:** a model that reviewed the tests.

| Oracle | Accepted before | Now |
|---|---|---|
| `PostgresOracle` | A quotient of any scale; doubles within 1e-12 | A rounded quotient has at least 16 fractional digits, and an average 6. Doubles differ by at most 2 units in the last place. |
| `differences.txt` | Any result for floating-point numbers beside large integers or as text, for mathematical functions and statistics, and for `CONCAT`; any overflow of `SUM`, `ROUND` and `DIV` | `ReferenceQueries` rewrites the query so that PostgreSQL computes the documented value. An overflow must be one in PostgreSQL's result. |
| `DuckDbOracle` | 1e-6 beside any double | Integers are exact. Other numbers differ by 1e-12, plus half a unit of a rounded DECIMAL. |
| `QueryBenchmark` | 1e-4 for TPC-DS; integers as doubles | 1e-6; integers are exact. |

The stricter oracles found no wrong result in 30,000 generated expressions, the existing queries, or the 103 TPC-DS queries at scale factor 1. They
showed one undocumented rule: a cast of a DOUBLE to DECIMAL takes its shortest text.

TPC-DS query 49 ran on the returned sales of December 2001 at scale factor 10, which are all the rows that it reads. Keelson and PostgreSQL 15 give the
same 41 rows. DuckDB, which divides decimals as doubles, gives item 87925 the currency rank 342 instead of 340.
