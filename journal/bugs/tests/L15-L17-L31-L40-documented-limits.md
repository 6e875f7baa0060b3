# Limits that the manual states, and an incomplete list of known issues

**Found by** a model's review of the project's record at e39a200f.

| Id | Finding | State |
|---|---|---|
| L15 | Java functions have no sandbox, so developers bypass grants. | Unchanged; a [limit](../../../README.md#limits) |
| L16 | A withdrawn signing key stays valid for 5 minutes, and for an hour while the provider is unreachable. | Unchanged; a [limit](../../../docs/users.md#limits) |
| L17 | Without TLS, the frames after the handshake are neither authenticated nor encrypted. With TLS, nodes do not check host names. | Unchanged; see [Masters](../../../docs/masters.md) |
| L31 | The targets for the time that faults add are missed. | Open; [Performance](../../../docs/performance.md) has the figures. |
| L40 | The list of known issues omitted open bugs, and the README understated the wrong answers. | Fixed: the README has the [list](../../../README.md#known-issues). |
