# followup-3: a Java function made a subquery quadratic

**Found by** an independent model tester of the fixes to SQL.

**Symptom.** A nested or filtered lateral subquery over 100,000 rows has no result after 30 s. It took 0.3 s in 272d3c3b.

**Cause.** `SubqueryTranslator.computeOutputsPerRow` joins the outer rows before the filter. By reading, its random row id also makes the enclosing subquery count as random.

**Fix.** None yet. That method stays, because outer rows otherwise silently share the results of a random function (queries-2).

**Test.** The expected failure `followup-3`.
