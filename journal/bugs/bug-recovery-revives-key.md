# A forced recovery made a retired cluster key valid again

The retirement is part of the cluster map, like a [token's revocation](bug-SEC8-recovery-revives-token.md). After `cluster recover` from earlier images, every node whose
key file still had the old key gave it root access again, and a node that had seen the retirement forgot it in its rewind.

| Option | Result |
|---|---|
| Only repeat the retirement, as for tokens | Incomplete. An image from before the rotation presents the old key, so a node that has retired it never connects to tell |
| A recovery retires every key but the last of the file | Rejected. That key may never have been activated, and every client would be locked out unasked |
| Refuse the recovery while an answering node accepts several keys, and also repeat the retirement | Chosen. The operator, who knows, removes the old key first. `cluster resume` drops nothing and is not refused |

A node that changes histories stores its retired keys, also those in its unapplied log, refuses them, and sends them to the leader until its map has them.
Images that come with their own old key file have no trace of the next key; no node of the later cluster connects to them.

**Test.** `TestRecoveryFromAnEarlierImageRevivesNoRetiredKey`.
