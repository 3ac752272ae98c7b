# A paused gateway committed abandoned writes

Found by a model-made test of the clients. A put and a delete timed out at a stopped `quire-s3`, behind a proxy that hid the disconnect.
When the process continued, it took them for new requests, and they undid later acknowledged puts. A node's HTTP writes had the same code.

Both now look at the clock four times a second. For 2 s after a gap of over 1 s, every write counts as stalled since before the gap.
The kernel's time of a socket's last data was rejected: a body that fills the receive buffer continues after the pause.

`TestRequestAfterAPauseReplacesOnlyWritesBeforeIt` shows it, and the reproduction script `paused-gateway-commits-abandoned-write` passes.

The same test then lost writes over HTTP/2 without a proxy: the frames that cancelled them were still unread behind other requests. The same fix covers that.
For callers with a timeout under 1 s, a node also starts no such write for 200 ms after a gap of 300 ms, which makes it likely, not certain, that it has read those frames.
See `TestOnlyAPauseDelaysWritesForUnreadCancellations`; the reproduction script `canceled-http2-write-commits` passes.

Cost: in those 2 s, a write gets 503 if its key has been written since the pause began. A suspend that stops the monotonic clock is not detected.
