# `index status` counted more objects than `quire usage`

**Found by** a model-made test of the console, in a versioned bucket. The last partition also holds the hidden keys, such as a bucket's settings and the parts of uploads, and its `object_count` included them.

**Fix.** The status counts only the keys below the hidden range. The planner and the progress of a rebuild still use all keys, which take memory and time. It costs nothing.

**Test.** `TestObjectCountOmitsHiddenKeys`, which failed before.
