# H70: a watch with `includes_hidden` failed over HTTP

Found by a model-made tester, beside [W32](bug-W32-erasure-conflict-is-internal.md). The watch worked until a commit wrote a hidden key, and then got 500 for good.

**Cause.** A hidden key is not UTF-8, so no gRPC or JSON string can hold it. Only the Go client's codec skips that check.

**Fix.** Those protocols refuse the field at once with `invalid_argument`, and say why. Encoding the keys was rejected: no other call of those protocols can name one, and the field serves only `quire backup`.
Omitting them would be a silently ignored field.

**Cost.** A caller that set the field must omit it.

**Test.** `TestWatchOfHiddenKeysIsRefusedOverHTTP`. It has no reproduction script.
