# A metadata filter lost matches beside another search

**Bug.** A text search over several partitions runs in two steps, and the second reuses the matches of the first. A filter on large metadata verifies its candidates in each step,
and recorded them by their address in that step's view. If a search at another version replaced the cached view between the steps, recently changed pages had two addresses.
Their objects then counted as unverified, and were missing from the hits and the total.

**Found** by reading the code for [search tables](../search-tables.md). **Fix.** Verified objects are recorded by key. `TestLargeMetadataMatchesAfterAnotherSearchBetweenTheSteps` got 0 matches instead of 1 before.
