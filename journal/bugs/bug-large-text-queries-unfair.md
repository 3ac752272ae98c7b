# One tenant's large text queries got another's refused

A model-made review suspected the single order in which large text queries entered `search_bytes`. A unit test confirmed it: behind three waiting
queries of one flow, another flow's query got `overloaded` after 500 ms, although the queue had room for it. It was not run on real processes.

Large work now enters round-robin by flow. It also enters at once if it has room, and its flow holds less than the waiting one. Letting it skip the order
without room was wrong: smaller queries then starved it again, as `TestSmallerQueriesDoNotStarveALargeScope` showed.

`TestBacklogOfLargeWorkDoesNotDelayAnotherFlow` fails without the fix. The extractor admits large bodies through the same type. The fix adds a few lock operations for each large request.
