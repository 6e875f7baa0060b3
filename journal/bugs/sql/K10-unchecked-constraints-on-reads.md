# K10: Reads round, and do not check constraints

- **Found by:** a model review of the documents.
- **Symptom:** The pages disagreed on which operations round, on TRY_CAST, and on overflow in removed rows.
- **Cause:** Each rule was stated twice, once without its exception.
- **Fix:** The pages agree. No rewrite reads a source's NOT NULL, length or primary key: only sinks do, every column's type
  is nullable, and `UniqueKeys` proves nothing for a scan. The one use of a derived NOT NULL type was functions-4.
- **Test:** `StagePlannerTest.trustsNoConstraintOfSourceTable`.
