# functions-1: AT TIME ZONE shifted NOW and TO_TIMESTAMP in the wrong direction

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `TO_TIMESTAMP(1801425600) AT TIME ZONE 'Asia/Tokyo'` was 18 hours early.
- **Cause:** These instants had the type TIMESTAMP, which AT TIME ZONE reads as a local time.
- **Fix:** They, and the window bounds of a TIMESTAMP_LTZ column, are TIMESTAMP_LTZ. The forms of `TO_TIMESTAMP` that
  PostgreSQL lacks stay TIMESTAMP, as the standard's cast of text with an offset does. The first fix took any computed pattern for a
  template, which a second model tester found; the type is now TIMESTAMP_LTZ only if the query's text shows a template.
  The new types would change the operator ids and sink columns of a resumed stream job, so
  the log records an SQL version, which a resume inherits. Cost: results and new tables have the new type.
- **Test:** `FunctionTest` (instants), `QueryStructureTest` and `RefusalTest.keepsTimestampTypesOfResumedJob`.
- **Flink's forms:** They keep their type, on which sinks depend. As the direct operand of AT TIME ZONE, a call whose pattern requires an offset
  is an instant, and a call without a pattern fails for an offset, as a cast does.
  At first the offset `Z` was accepted and silently read as a local time, and the zone `'UTC'`, in which both readings agree, was refused.
