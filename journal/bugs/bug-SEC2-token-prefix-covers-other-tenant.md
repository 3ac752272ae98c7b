# A token for `acme` read and deleted `acme-2/`

The manual had admitted it, and a model-made test reproduced it. Prefixes are compared by bytes, and `token create` only printed a note, which `--json` omitted.

The server now refuses a prefix without a final `/` unless the request sets `allow_partial_name`, as it does for recursive writes. Appending the `/` was rejected,
because it would silently change what a program asked for. Existing tokens keep their prefixes, and `token create --replaces` inherits one without the flag.

Test: `TestTokenPrefixWithoutASlashNeedsAFlag`. The reproduction script `token-prefix-covers-other-tenant` passes.

Cost: a program that creates such tokens must set the option.
