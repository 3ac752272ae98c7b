# L23 and L27: `backup` exited with 0 and left no usable copy

**L23.** `quire backup s3://host/bucket/x` wrote `./s3:/host/bucket/x`, on the machine that the copy was meant to outlive. A URL is a
valid relative path. `export`, `dev --dir`, `server --data-dir` and `cluster keygen` had the same fault. A check in each command would
miss the next one, so `localpath.GuardCommands` refuses a URL for every argument and flag whose usage text names it `FILE`, `DIR` or
`DIRECTORY`, in all four programs. `./s3:/x` still names a local path.
The first pattern matched only `scheme:/`, and a model-made test then wrote `ops@host:/backups` and rclone's `s3:bucket/x` locally. Any colon
before the first slash now counts, except in a time of day or the name of an existing file. Test: `TestLocalPathArgumentsRefuseURLs`.

**L27.** A scheduled `backup --replace --keep N` of a cluster that was emptied by mistake removed, after N runs, every version with the objects.

| Option | Result |
|---|---|
| Refuse to save an empty cluster | One probe key defeats it, and a refused backup protects no later write |
| Keep the largest version | Retains a version forever after any small delete |
| Keep a version while the next retained one has at most half of its objects or bytes | Built. One backup during the delete defeated it: 101, 61 and 1 objects |
| Keep it while the next is smaller, and any later one has at most half | Chosen. Each run warns, and names the file to delete |

The rule needs no stored state. It does not see a decline that is spread over more versions than `--keep` retains, or overwrites of equal size.
Test: `TestKeepCountSparesTheLastVersionBeforeASharpShrink`.
