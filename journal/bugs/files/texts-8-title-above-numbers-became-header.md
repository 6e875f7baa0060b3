# Titles above tables with numbers became the header

**Found by** an independent model tester of file formats and sources.

**Symptom.** The header was returned as a row if the table had a footer or one word among its numbers, or if the names were years.

**Cause.** A column showed its kind only if all sampled values agreed, and one numeric name made a record a row.

**Fix.** Three quarters of the values suffice, consecutive years may be names, and a word above numbers outweighs a numeric name directly below a declared title.
A full title above one row, and two full title lines with the declared names above words, stay misread: they have the form of small plain tables (readers-9).

**Test.** `TextVariantsTest.refusesGroupLabelsAsInferredHeader` and `asksWhetherRecordWithOnlyDeclaredNameIsTitle`.
