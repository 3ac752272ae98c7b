# Failures at real rates, on separate machines

**Question.** The [failure scenarios](failure-scenarios.md) ran at 800/s, where a stall of 0.4 s leaves 320 transactions waiting. At 30,000/s it leaves 12,000. Does that backlog drain or
collapse, and can a node catch up beside such a load? One machine saturates near 8,000/s with these roles, so it cannot say. The test uses 59 machines at 30,000/s and three at 12,000/s.

**Second question.** Do the three fixes below end the failures at a slow leader, at a restart of all nodes and after a long absence?

**Third question.** Three nodes at 12,000/s make 14 MB/s of history each. Does writing it shorten their restart enough, and what does it cost a disk that also has the log?
