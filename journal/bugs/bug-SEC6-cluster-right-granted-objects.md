# A token for metrics could delete every object

`quire token create --allow metrics` gave `read`, `write` and `metrics` on every key, and printed no rights.

**Cause.** The Go client added `TokenOptions.Rights` to the default rights. `--allow read` thus also granted `write`.
The gRPC and JSON call always took an exact list, and the console creates no tokens.

**Fix.** Stated rights replace the default, and the command prints scope and rights. They also replace those inherited through
`--replaces`: otherwise `--replaces OLD --allow metrics`, the obvious repair, would keep the access. Refusing `--allow` without a
flag for objects was rejected, since it would break the commands of those who only needed metrics.

Existing tokens are unchanged, because nothing records whether their access was intended.

**Test.** `TestTokenHasOnlyTheStatedRights`.
