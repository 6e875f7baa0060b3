# functions-12: The literal 100. was an INTEGER

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `1999 / 100.` was 19.
- **Cause:** Calcite types every exact literal of scale 0 as an integer.
- **Fix:** The parser makes a literal that ends with a point a DECIMAL.
- **Test:** `FunctionTest`.
