# H168: a Python or TypeScript client loses a cluster whose known nodes are all replaced (open)

**Found by** a model-made tester. A one-node cluster moved to a new node within seconds, and a busy Python client got `unavailable` from then on. A second run confirmed it. By reading, TypeScript does the same.

**Cause.** These clients refresh their addresses only in a request, after 30 s or a failure. A draining node serves without a hint, and a removed one exits.

**Open.** No fix was tried. A shorter interval narrows the case, and does nothing for an idle client, which would need a background task. No write is lost, and a client with a new endpoint works. The manual states the interval.

**Test.** None yet.
