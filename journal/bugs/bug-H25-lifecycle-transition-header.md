# H25: a supported lifecycle rule got 501 with the header that Terraform sends

**Found by** a model-made tester.

**Cause.** The gateway refuses every `x-amz-*` header that a route does not list, and `x-amz-transition-default-minimum-object-size` was not listed.

**Fix.** Both of its values are accepted, since neither affects a rule without transitions. The bucket's record keeps the value, and the responses state it as S3's do, so a tool
that reads its configuration back sees no drift. Terraform itself was not run.

**Cost.** A gateway of 0.5.0 that changes the bucket's settings drops the value, and the default is stated again.

**Test.** `TestLifecycleKeepsItsTransitionHeader`. The reproduction script `s3-lifecycle-refuses-transition-header` passes.
