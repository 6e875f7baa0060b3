# functions-19: Valid dates, offsets and zone names were rejected

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `1/3/2027`, `+0100` and `utc` failed the job, or gave NULL in TRY_CAST.
- **Cause:** Template fields had a fixed width, an offset needed a colon, and zone names were case-sensitive.
- **Fix:** A field between separators needs no leading zero, a cast accepts the compact offset, and zone names ignore case.
- **Test:** `FunctionTest`.
