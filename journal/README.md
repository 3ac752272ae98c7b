# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and the choice.
Figures here are history, taken at the commit that added them. The current ones are in
[docs/performance.md](../docs/performance.md). Start with [research.md](research.md) and [baseline.md](baseline.md).
