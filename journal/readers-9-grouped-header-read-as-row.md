# The names of a grouped CSV header were returned as a row

**Found by** an independent model tester of file readers.

**Symptom.** Below `,Sales,,Cost` or `Sender,,Receiver,`, the names became a row.

**Cause.** The check needed names without a number above a row with one.

**Fix.** A first record with several runs of empty fields also needs `csv.skip-lines` if the second has a text or a year in every field.
Labels with one run above rows of text are still misread, because a table with one unnamed column has the same form.

**Test.** `TextVariantsTest.refusesGroupLabelsAsInferredHeader`. `group_labels_taken_for_header.py` shows the remainder.
