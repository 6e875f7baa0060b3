# 1.234 was read as a fraction in a file with semicolons

**Found by** an independent model tester of file formats.

**Symptom.** The amount 1234 became 1.23.

**Cause.** The check ran only for a detected delimiter, and before spaces and U+2212 were normalized.

**Fix.** It runs for every file with semicolons. A writer accepts `csv.decimal-separator` = `.`, so that one definition can still serve both
directions.

**Test.** `TextVariantsTest.asksForDecimalSeparatorWithDeclaredSemicolon`.
