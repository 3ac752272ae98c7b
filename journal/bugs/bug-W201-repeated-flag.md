# W201: a repeated flag silently used its last value

**Found by** a model-made tester, with `--prefix` in `search` and `token create`, and `--data-dir` in `server`.

**Fix.** The package `commandline` parses the arguments a second time, without setting anything, before any command of the four programs runs. A flag with two different values is a usage error,
unless it is a list or declares that it keeps all values. So a new flag is safe by default. An equal value is accepted, since wrappers often add `--json` twice.

**Rejected.** Wrapping each flag's value: the parser derives the defaults in `--help` from the value's type.

**Cost.** A wrapper that overrides a default by repeating the flag must change.

**Test.** `TestEveryFlagAddsUpOrRefusesASecondValue` tries every flag of every command of `quire`, and the other programs have one case each.
