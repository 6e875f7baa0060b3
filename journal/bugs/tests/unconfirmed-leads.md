# Suspected bugs that no script has confirmed

| Area | Lead | Evidence |
|---|---|---|
| Materialized views | The refusal of workflow-4 advises `--resume`, which a view refuses. | Reading |
