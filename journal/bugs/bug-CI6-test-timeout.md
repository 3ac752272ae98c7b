# The fault tests nearly reached the default timeout

**Found by** a model-made run on a busy machine: `faulttest` took 555 s of the 600 s that `go test` allows a package.

**Fix.** The README's command and `.ci/run` pass `-timeout 30m`, and new fault tests go into other packages, which run side by side. No test's own limits changed.
