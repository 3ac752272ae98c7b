// Package turn queues the transactions that contend for one folder or key.
//
// Optimistic retries alone let most attempts on a hot folder abort, and starve a slow client. So a
// transaction that has aborted takes a turn: it gets its snapshot when its predecessors have
// committed. If it aborts even so, or the queue is long, other commits that write there wait until
// its own commit is on its way.
//
// Turns are advisory and local to one gateway. Certification does not know of them, so a lost,
// expired or ignored turn costs only a retry. Every turn has a timeout, a holder never waits for
// another turn, and a writer waits for at most one, so there is no deadlock.
package turn
