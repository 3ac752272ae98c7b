# A canceled `Connect` did not match `context.Canceled`

A model-made test of the operator's tools interrupted a command while it connected, and got `unavailable` with exit code 4 instead of `interrupted`.
Only `sendRequest` wrapped the context's error, although the manual promises it for every call. `Connect` now shares that code.
The unknown outcome of a cluster command dropped the cause too, and now uses the function of the token calls.

`TestCanceledConnectMatchesTheContextError` fails without the fix. It has no cost.
