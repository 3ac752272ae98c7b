# Transaction ids across restores and token changes

## Problem

The manual admitted two ways for one idempotency key or chosen id to commit twice. A restored cluster had a transaction's
writes but not its id. A service with a new token was a new principal, and ids are scoped to the principal. Without the
import below, a test that appends to a ledger under two keys gets `root;saved;root;saved;`.

## Tokens

These were compared by reasoning only.

| Option | Verdict |
|---|---|
| Scope ids to the token's prefix, so that no flag is needed | Two services under one prefix that both use the key `job-1` would silently lose a commit. Stored hashes would change too |
| A new secret for the same access key id | Secrets derive from the id and the cluster key. Two must be valid during a rollout, and S3 finds a secret by the id alone |
| Store a principal name in the token | The name is lost with the token. Replacing a revoked replacement, or a token of the cluster before a restore, would silently start afresh |
| The replacement's id starts with the first token's id | Chosen. It needs no state, and tokens of earlier releases keep their principal |

The cluster therefore cannot tell a mistyped id from a revoked one. `token create` says when it does not know the id.

## Restores

| Option | Verdict |
|---|---|
| Refuse chosen ids for some time after a restore | Those ids never expire, and the refusal would stop the service that the restore is for |
| Copy the voters' outcome files | They mix in generated ids and versions of the old history, and the destination could adopt them only outside its log |
| Export pages of id hashes, and log an empty commit for each | Chosen. The certifier, its log format and its checkpoints are unchanged |

- Aborts are copied too. A key's second id commits only after its first has aborted, so without that abort a resend would
  commit under the first.
- Decisions after the backup's version are left out, because their writes are. Such a resend must run.
- Outcomes follow the objects, so the version that a resend returns includes the transaction's writes.
- Pages are in hash order, which is the order of the voters' files. One new id shifts all later pages, so retained versions of a
  backup rarely share them. Version order would share them, but needs a sort of all outcomes. The speed of a large import was not measured.
