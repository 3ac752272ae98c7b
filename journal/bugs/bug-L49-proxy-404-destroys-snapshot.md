# L49: a proxy's 404 made an update destroy the previous snapshot

**Found by** a model-made tester, whose proxy answered one GET of `manifest` with `404 page not found`.

**Cause.** The SDK's generic code `NotFound` counted as an absent file. The update then replaced `manifest` without keeping it, and removed its packs.

**Fix.** Only `NoSuchKey` means absent. HEAD has no error code, so a GET confirms its 404. An update fails if the listing has a `manifest` that
it cannot open. A proxy's page with status 200 had the same fault: it was an empty listing, a damaged file or a completed write. A response now
needs its ETag, or `IsTruncated` and the continuation token.

**Cost.** One more request for each new large body.

**Tests.** `TestS3Faults/PageOfAProxyIsAnError`, `TestUpdateFailsIfItsListedManifestIsAbsent`. The reproduction script `update-drops-snapshot-after-proxy-404` passes.
