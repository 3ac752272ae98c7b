// Package latewrite keeps a gateway from committing a write that its caller has given up on, over a
// newer write.
//
// An HTTP or S3 caller that times out has no transaction id to resolve. It sends the request again, and
// goes on. So each attempt of a gateway's transaction depends on the keys that it writes, and calls
// Guard.CheckAttempt between its snapshot and its commit. If the caller was still waiting after the
// snapshot, every write that it makes later either follows the commit or aborts it.
//
// A partition or a proxy can hide a disconnect. So a request that has stalled also gives way to every
// concurrent write of its keys, except those that reached its gateway first.
// The wall clock only adds stalls: it reveals a suspend that has stopped the monotonic clock.
package latewrite
