# A test binary ran its whole suite again as the text extractor

**Found by** a run of `faulttest` that filled the disk with 56 GB, in about 350 processes.

**Cause.** Tests with real processes start their own binary as `server`. A server starts its executable as `text-extractor` for a document, and
`TestMain` knew only `server`. Once the chaos load had HTML bodies, each extractor ran all tests, whose servers did the same.

**Fix.** `selfexec.RunSubcommand` passes every subcommand to the CLI. The tests of `faulttest` that use processes now end, and extract their documents.
