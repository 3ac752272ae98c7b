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

Such a round scans the partition's keys in memory, and its generation covers only its last version. A duplicate in another partition still supplies
no text, so whether a lost key is a hit can depend on the partition boundaries.
