# overwrites-5: An escape string could not be combined with other text

- **Found by:** an independent model tester of the fixes to SQL.
- **Symptom:** `E'\t' || 'abc'` and `x = U&'\0041'` were refused.
- **Cause:** Calcite's grammar gives these literals the character set UTF-16.
- **Fix:** The parser removes the character set of every literal.
- **Test:** `FunctionTest`.
