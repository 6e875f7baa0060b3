# rollout-1: a joined Debezium table gives other values after the upgrade, without an acceptance

**Found by** an independent model tester of the operator's tools.

**Symptom.** A job of e39a200f grouped by a date of a bounded Debezium table, declared as VARCHAR. Its resume counted later events under `2022-01-09` instead of `19001`. Without `stream.snapshot-tables.on-change` = `ignore`, it failed with `INPUT_CHANGED` on an unchanged topic.

**Cause.** The change `debezium-changes` matches only unbounded sources.

**Fix.** Open.

**Test.** `system-tests/known-issues/upgrades/joined_changelog_changes_values.py`, with `KEELSON_E39A200F` set to that release's launcher.
