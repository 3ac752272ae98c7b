# H29 and H30: four failures of a key rotation

**Found by** model-made testers.

| Id | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| H29 | With the next key first in the file, one restart and one `token create` revoked every token | The map named no active key before the first rotation, so the file's order chose it. A token of another key counted as proof of a restart with a new key | `cluster init` records the key. In an upgraded cluster, and after a restart with a new key, the leader records the key of the valid tokens | `TestOrderOfTheKeyFileSelectsNoKey` |
| H30 | `rotate-key` was refused under the shipped systemd unit | systemd copies a credential once | The node reads `/etc/quire/cluster.key` itself | None; the unit is not run in CI |
| H30 | A node on an image from before the rotation never rejoined with both keys | It presented the certificate of the key that its old map calls active | Outside a rotation, a dial presents the certificate of the key that the peer has presented | `TestImageFromBeforeARotationRejoinsWithBothKeys` |
| H30 | A transaction that listed before the rotation and moved after the retirement got `invalid_argument` | Its seal had the retired key | Once a key is retired, the gateway ignores a seal that it cannot verify, and reads the source | `TestSealOfARetiredKeyIsIgnored` |

**Rejected for H29.** Revoking only the tokens outside the accepted keys. The tokens would survive, but the next `rotate-key` would then activate the old key and retire the new one.

**Wrong guesses.** The leader first recorded whichever key the nodes ran with. A tester restarted them with the next key alone, corrected the file, and lost every token again. A second one found that a replacement during a rotation was never recorded; it now ends that rotation. A cluster without any token keeps the replaced key in its map, so the order of its file still selects the key. Offering all certificates and letting TLS choose does nothing, since every authority has the same name. Recording the key only from the leader's planner left the first seconds of a cluster open.

**Cost.** No format changes: 0.5.0 knows the map's field. The key file of the systemd unit must belong to the user `quire`.

The reproduction scripts `prepended-key-revokes-all-tokens`, `systemd-credential-blocks-key-rotation`, `old-image-with-both-keys-never-rejoins` and `key-rotation-fails-open-operations` pass.
