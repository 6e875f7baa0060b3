# followup-11: a second CSV header line is returned as a row

**Found by** an independent model tester of the fixes to the readers.

**Symptom.** Without a column list, `,cents,city` above `depot,sum,first` becomes the header, and the names become a row, as in 272d3c3b.

**Cause.** `TitleHeuristics` needs a majority of numeric columns as evidence of group labels.

**Failed attempt.** A broader rule refused ordinary headers (readers-4), and was narrowed again. The bug is open, with readers-9 and its expected-failure test.
