# H9: pins that came too late or were refused

Model-made tests of the connectors and the clients found the first two cases. The third was read from the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a read window of 10 s, `quire get` and S3 downloads broke | The client pinned after a fixed 20 s | Reads and discovery report the window, and the delay is capped at a sixth of it | `TestDownloadOutlivesAShortenedReadWindow` |
| An open `SnapshotAt` expired | It pinned 100 ms after it had returned, when the pin that kept its version could be gone | It pins before it returns, unless the version is known to be young. So does an HTTP download of several chunks with `?snapshot=` | `TestSnapshotAtOutlivesThePinThatKeptItsVersion` |
| An HTTP download broke midway at its caller's limit of pins | The refusal could not be reported | Such pins count toward no limit. A node's memory bounds its downloads | `TestDownloadOutlivesTheReadWindowAtThePinLimit` |

The reproduction scripts `short-read-window-breaks-downloads` and `snapshot-at-loses-pinned-version` pass.

Reporting the window only at `Connect` was rejected, because an operator can change it. Pinning every download before its
header was rejected for its two log entries.

The first version of `SnapshotAt` sent the pin under the caller's context, and failed without a leader. Existing fault tests caught both: a canceled
call left its pin for a minute, which delayed collection, and a node must serve a stated version briefly after losing its leader.

Two tests changed their trigger. The test of a backup whose version expires had disabled pins with a `PinDelay` of an hour, and
now blocks the client's link. The test of `Close` during a pin request uses a fresh snapshot, whose pin is still asynchronous.

`SnapshotAt` and `--at` now cost two log entries, and wait for up to `Timeout` without a leader. A snapshot that is open but not yet pinned when the
window is shortened keeps its earlier delay, so it can expire if the new window is below 20 s.
