# A token's calls failed late without a leader

**Found by** a model-made test of the clients. After 12 s without a leader, a call with any token but root took 10 s, and a commit returned
`outcome_unknown`. The manual promises `unavailable` within 5 s.

**Cause.** A client gives up early only when every node marks its refusal as lasting. `fetchTable` built a new error without that mark. The refusal
of an upgrade, which a client without open connections gets instead, could not carry it at all.

**Fix.** Both keep the mark, the latter in the header `Quire-Lasting`. It costs nothing.

**Test.** `TestCallsOfATokenFailPromptlyWithoutALeader`. The reproduction script `token-commit-without-leader` passes, with errors after 3.1 s.
