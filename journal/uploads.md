# Uploads as unary calls

**Problem.** A body of up to 50 GiB must stream in bounded memory, with a SHA-256 that the server computed, and the
client may not be able to read its source twice.

**Options** (by reasoning).

1. *One client stream per upload.* Simple, but the hash state lives in one gateway. If that gateway restarts, the upload
   is lost, and a rolling restart fails every large put from a pipe.
2. *Unary parts, each returning a signed token with the hash state after it.* Any gateway continues, but parts are
   sequential: each waits for the previous one's sync.
3. *As 2, but the client supplies each part's start state.* The client hashes the body anyway. The gateway hashes the
   part from that state and signs (start state, end state, chunk). `FinishUpload` checks that the states chain from
   SHA-256's initial state, so a false start state fails there.

**Choice: 3, with 2 as the form for callers that cannot export a hash state.** Parts run in parallel on any gateways.
Downloads and watches are unary too, so the public schema has no streams, and one handler per method serves the framed
protocol, gRPC and JSON.
