# A rebuild changed the hits after a lost body was stored again

A model-made test of the indexes lost the equal bodies of two keys with `cluster remove --force`, and stored one of them again. The other key stayed
`damaged`, but was a hit at the same version after `quire index rebuild`.

## Cause and fix

The lost document got a random content id, so the put created a second document. A rebuild binds both keys to one.

The lost document's id is now derived from its content's. A round that binds the content finds it, and binds all of its keys to the new document.
If that body is lost too, as after a copy, the new document becomes `damaged` in turn.

Counting a lost key as `damaged` even beside an intact duplicate was rejected: every rebuild would have to ask the holders for each older chunk.

## Tests and cost

`TestBodiesThatAForcedRemovalLostCountAsDamaged` had expected the two different answers. It now expects equal ones, also for a copy of a lost key,
and fails without the fix. The reproduction script `index-4-lost-duplicate-differs-after-rebuild` passes.

Such a round scans the partition's keys in memory, and its generation covers only its last version.

## Still open

The hits and the status of a lost key are not a function of the stored data alone.

| Dependency | Expected-failure test |
|---|---|
| Indexed text stays until a rebuild, after the last intact body is lost or deleted | `TestKnownIssueRebuildChangesTheHitsOfALostBody` |
| An intact duplicate supplies the text only within its partition | `TestKnownIssueHitsOfALostBodyDependOnPartitionBoundaries` |

If the body is stored again between two pages and the builder restarts, the restored version has one more match. The reproduction script `check_lost_page.py` then gets
`snapshot_too_old` for the second page.

Both dependencies would end if a key with a lost chunk always counted as `damaged`. That was not attempted. A loss is no commit and has no version, so the answers
at one version would still change when a builder learns of it. Every builder would also have to check the chunks of all its keys after each forced removal,
and in every rebuild and copy.
