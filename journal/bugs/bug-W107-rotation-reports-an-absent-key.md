# W107: `rotate-key` reported a key as active that no node had

**Found by** a model-made tester. During a rotation all nodes restarted with the previous key alone. A repeated `cluster rotate-key` exited with 0, and the next key's root token was refused.

**Cause.** A repetition only checked for a third key.

**Fix.** It also requires the active key in every key file, as the retirement does.

**Test.** `TestRepeatedRotationIsRefusedWhileAKeyFileLacksTheActiveKey`. The tester's script passes.
