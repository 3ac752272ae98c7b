# The S3 gateway needed its configured node

Found by a model-made test of the connectors. With its one `--endpoint` down, every new or idle token got 503, because each token's client started from the
configured endpoints. It now starts from all that the gateway's own client has discovered (`Client.GetEndpoints`).
`TestNewCallerConnectsWhileTheConfiguredNodeIsDown` shows it, and the reproduction script `s3-gateway-down-with-its-seed-node` passes. It costs nothing.
