# L60: `purge` asked nothing without a terminal, and took a partial name

**Found by** a model-made tester, with `echo no | quire purge acme`. It erased the history of `acme/` and of `acme-2/`.

**Cause.** Two exceptions that only this command had. It treated a standard input that is no terminal as consent, and its prefix was literal,
whereas recursive writes and tokens already refused a partial name.

**Fix.** A purge passes through the checks of the other destructive calls.

| Layer | Check |
|---|---|
| Server, so also HTTP and gRPC | `keyspace.RecursiveScope.ValidatePrefix`, as for a recursive delete: `allow_partial_name`, `allow_whole_store` |
| Go client | The same function, since a node of 0.5.0 ignores both fields |
| CLI | `yes` on standard input or `--yes`, as for `retention set`; `--allow-partial-name`; `--all` |

`purge "$UNSET" --yes` had erased all history, and `retention set "$UNSET" 0 --yes` the retention of the whole store. Both now need `--all`.

**Rejected.** Adding the missing slash, as `rm --recursive` does. `purge acme/a.txt` would then succeed and erase nothing, and the operator
would believe that the bytes are gone. Checking only in the CLI would leave the same slip to every program.

**Cost.** Scripts must add `--yes`, and those that purge one file's key `--allow-partial-name`. No format changes.

**Tests.** `TestHistoryCommands`, `TestEmptyAndAmbiguousArgumentsAreRefused`, `TestPurgeNeedsAFolderOrAFlag`. The reproduction script
`purge-without-terminal-erases-other-tenant` passes. Scripts of other bugs that purge without `--yes` now meet the refusal, and run as copies with that flag.
