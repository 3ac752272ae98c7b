# H73: Python did not rewind a `NamedTemporaryFile`

Found by a model-made tester of [L66](bug-L66-repeated-upload.md), whose fix caused it. It was never released. On Python 3.12, a failed upload of such a file was refused when it was repeated, even after `seek(0)`.

**Cause.** The guard recognized files by `isinstance` of a protocol, which since 3.12 ignores methods that `__getattr__` delegates. The client's checks run on 3.11.

**Fix.** It probes with `hasattr`, at no cost.

**Test.** `test_file_proxy_is_rewound` gives 3.11 the lookup of 3.12, and failed before the fix. The tester's script passed on 3.12.
