# The replacement of an unknown token covered every key

**Found by** a model-made test of the operator's tools. `token create --replaces` with a mistyped id, or one revoked under 0.3.0, gave a read-only tenant a token that deleted another tenant's object.

**Cause.** Without a token to inherit from, the CLI went on with the defaults of its flags.

**Fix.** It refuses unless `--prefix`, `--no-objects` or `--whole-store` states the scope. The API inherits nothing, so its callers always state it.

**Cost.** The CLI cannot tell a revoked token from an unknown one, so replacing a revoked token without a prefix needs the new flag too.

**Test.** `TestReplacementOfAnUnknownTokenNeedsAnExplicitScope`.
