# W40: an empty destination wrote to the store's root, and `1,5MB` was 15 MB

**Found by** model-made testers: `revert --into ""` and `mv -r FROM ""`, as from an unset variable, wrote into other tenants. The size parser drops commas.

**Cause.** Each command checked its own arguments for emptiness, and most did not. A review of all commands found more: `import DIRECTORY ""`,
`quota set ""` and `--token-file ""`, which fell back to the root key of the environment.

**Fix.** `guardEmptyValues` refuses every empty argument and flag of every command. A command that only reads declares its exception, and one that writes
takes `--all`. `TestOnlyListedCommandsAcceptAnEmptyArgument` lists the exceptions. The server refuses the empty destination of a recursive move, copy or revert
without `allow_whole_store`, so all three clients do. One parser reads sizes, and refuses a comma, or a fraction without a unit.
`retention set PREFIX 6m` kept six minutes where the operator may mean months, and is refused like `--keep 1m` (L62).

**A regression of the first form**, found by a model-made tester: it also refused `search --prefix ""`, `audit --principal ""` and `.5GB`, which destroy nothing. They work again.

**Cost.** A script that passes an empty flag for "unset" must omit it. `--zone`, `--host`, `--join` and a few others stay emptiable, since deployment templates pass them.

**Tests.** `TestEmptyAndAmbiguousArgumentsAreRefused`, `TestRecursiveWritesNeedFolders`, `TestByteSizes`. The reproduction scripts
`empty-destination-writes-to-store-root` and `size-decimal-comma-misread` pass.
