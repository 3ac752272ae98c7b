# Mail parsing dropped lines, decoded text twice and copied each level

**Found by** a model-made test of the search fixes. The files counted as indexed. The memory use was known from those fixes.

| Input | Cause | Fix |
|---|---|---|
| "From 9:00 on 4 March 2027" in a message or a memo | It passed for an mbox separator, which was discarded | Only `From`, an address and an asctime date is discarded |
| Mail saved as UTF-16, or pasted into a text part | The header's charset was applied to text that was UTF-8 already | It is ignored for valid UTF-8 within converted text |
| A memo or YAML file with `from` and `references` | The line passed for a transport field | Those are omitted only after an mbox separator, or beside a field such as `Message-ID` |
| 55 MiB nested 7 deep took about 800 MiB | Each level was buffered | Parts and enclosed messages are subslices. That mail takes under 512 MiB now |

Restoring the older type detection was rejected, since encoded parts of UTF-16 mail would be missed again.

**Cost.** The transport fields of a message without any field of a mail program are words. An enclosed message with a transfer encoding still needs a copy for each level.

**Tests.** `TestTextLineThatStartsWithFromIsExtracted`, `TestMailTextIsDecodedOnce`, `TestTextThatOnlyStartsLikeMailKeepsAllFields` and `TestMailMemoryIsIndependentOfNestingDepth`.
The reproduction scripts `search-2-mbox-drops-text-line` and `search-3-mail-text-decoded-twice` pass.
