# A pinned folder became unreadable after many rewrites

Found by a model-made test of commits. After 100,000 rewrites of 32 KB manifests, a listing at a pinned version exceeded the 3 s
of a call to a replica, every time. A read decoded each later old value in the chain of its pages.

A read at version V needs only values that start at or below V. For each run of 256 records or 512 KiB, the writer now notes the
link below the run and the lowest start in it, and a read skips the runs that start above V. Skip links in the records would have
survived a restart, but need a new format and would not cover stored history.

`TestOldReadSkipsLaterRewrites` counts file reads, compares with a model, and fails on 0.3.0. The reproduction script
`pinned-read-timeout` passes: the listing took 0.02 s after 50,000 rewrites and 0.06 s after 350,000.

The cost is 32 bytes of memory for each page and a map entry for each run. After a restart, the first read of a chain still decodes
all of it and may time out. It leaves the shortcuts for its retry.

## Single writes beside the hot key

A model-made test of recorded histories rewrote the manifests of 200 folders 12,250 times, and each other file once. The listing at an earlier pin then always timed out.
Each run of 256 records had one needed value, so no shortcut applied.

A shortcut now lists the eight records of its run with the oldest values, and a read that needs no others visits only those. A replica also ends its part of a pinned
listing after 250 ms, and the router asks for the rest, so that a long scan does not exceed the timeout of one call. Shorter public pages were rejected, since the scan would stay as slow.

`TestSingleWritesBesideAHotKeyKeepItsShortcuts` needed 24,594 file reads before, and now under 2,000. `TestSlowPinnedListingIsDividedIntoCalls` failed before too.
The reproduction script `pinned-listing-times-out` passes, with a listing of 0.3 s. The cost is about 180 bytes of memory for each run, and 32 for each page.
The first read after a restart still visits the whole chain.

## Many later keys

A model-made review noticed that the 250 ms were checked only after a visible entry. With reads of 20 ms, a folder that gained 1,000 pages after the pin then failed every remote listing
(`TestPinnedListingPassesManyLaterKeysOnASlowDisk`). The store now checks the deadline after each page, and a replica's part may be empty. On real processes, with files in the kernel's cache, 130 MB of later keys did not show it.
