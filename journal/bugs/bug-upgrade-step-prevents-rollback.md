# An upgrade step made the last backup unusable for the earlier release

**Found by** a model-made test of the operator's tools. The changelog said to run `backup --replace` on each backup. Release 0.3.0 then refused all versions of the one from before the upgrade.

**Cause.** The step converts the directory and adds the current state. It was also unnecessary: the same test restored untouched backups of 0.1.0, 0.2.0 and 0.3.0.

**Fix.** The changelog and the upgrade guide say to keep that backup in its own directory, without updates. Only text changed, so there is no test.
