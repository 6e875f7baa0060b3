# A query of named columns fails at an unnamed CSV field

**Found by** an independent model tester of file readers.

**Symptom.** A query that names every inferred column fails at an unsampled value of an unnamed field. An unnamed field of NULL literals became a column.

**Cause.** A source learns which columns are read, but not whether `*` selected them. The search for padding ignored `csv.null-literal`.

**Fix.** NULL literals are padding. The refusal remains until the planner tells sources about a plain `*`. Removing the check
would let `SELECT *` omit values silently again.

**Test.** `TextVariantsTest.omitsUnnamedFieldOfNullLiterals`. `ordinary_text_file_is_refused.py` shows the remainder.
