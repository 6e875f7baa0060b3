# Suspected bugs that no script has confirmed

| Area | Lead | Evidence |
|---|---|---|
