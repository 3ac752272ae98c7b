# The documented number of tokens kept a small voter above its memory limit

A model-made tester created 200,000 expiring and 174,000 valid tokens. A voter of 512 MiB took 779 MiB, and 668 MiB after a restart.

**Cause.** The limits of the token table were counts that ignored both the memory and the length of the prefixes.

**Fix.** The table sums an estimate of each row. The leader refuses a creation above 40% of the smallest member's memory, before it proposes it, so the log and its replay are unchanged.
A resend passes, and a replacement may use 45%, so that a leaked token can still be replaced. The first estimate of a former token, 700 bytes, was wrong: the test measured 990.

**Rejected.** Dropping former tokens earlier on small voters would let a replacement gain a prefix or a right.

**Cost.** A creation takes one more read round. With 512 MiB, 200,000 former tokens leave room for about 7,700 valid ones. Former tokens with long prefixes can fill the
limit, and then only more memory admits new ones. A table that is already too large does not shrink, and the tokens of a restored backup are not checked.

**Test.** `TestTokensAreLimitedByTheSmallestMembersMemory` compares the limit with the heap. The reproduction script `tokens-at-limit-exceed-memory` passes, with `too_large` after
7,772 valid tokens: at most 436 MiB, and 270 MiB after the restart. With `--long-prefixes` it is 322 and 183 MiB. A run with the first estimates reached 531 MiB.
