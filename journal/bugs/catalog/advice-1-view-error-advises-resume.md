# advice-1: a view's sink error advises `--resume`

**Found by** a model's reading of the refusal of [workflow-4](workflow-4-view-with-dead-letters-not-refilled.md).

**Symptom.** If a materialized view's job failed at a sink, or its dead-letter table refused a fill, the error advised `--resume`, which a view refuses.

**Cause.** Those messages were written for stream jobs of scripts.

**Fix.** The leader names the view's `REFRESH`. A connector does not know the owner's kind, so its refusal also gives the remedy for a view.

**Test.** `ViewMaintenanceTest.fillsViewAgainOnlyWithoutItsPostgresDeadLetterTable`.
