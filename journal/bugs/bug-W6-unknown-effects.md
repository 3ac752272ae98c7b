# Token calls reported no effect after taking effect, and an unknown outcome named no id

Found by model-made tests of the clients and of commits. With delayed replies, `CreateToken` and `RevokeToken` returned
`unavailable`, although the router had recorded that an attempt may have taken effect. Both now return `outcome_unknown` for any
failure after such an attempt.

A `Commit` without an id gets one from the gateway, which reported it only with a decision. Every `outcome_unknown` of a commit now starts with
`transaction "ID" at snapshot V`.

Tests: `TestTokenChangeWithoutAReplyHasAnUnknownOutcome` and `TestUnknownOutcomeNamesTheGeneratedID`. The reproduction scripts
`token-change-reported-without-effect` and `unknown-outcome-without-id` pass. The fixes cost nothing.
