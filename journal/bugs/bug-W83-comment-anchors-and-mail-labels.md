# A comment hid the boundaries at its anchor, and a wrong label garbled UTF-8 file names in mail

**Found by** a model-made tester of the fixes of [W43](bug-W43-split-and-joined-words.md) and [W44](bug-W44-undecoded-text.md), which caused them. There is no reproduction script.

| Case | Cause | Fix |
|---|---|---|
| A superscript near a comment in RTF or OpenDocument had one reading, or one without its context | `boundaryWriter` discarded its state at each aside | It saves the state at the anchor, and continues there |
| `filename*=us-ascii''K%C3%BCndigung.txt` did not match `Kündigung` | The name was decoded only by its label | Header text that is valid UTF-8 is indexed in both readings. A raw subject had the same bug |

Preferring UTF-8 over the label was rejected, since short text in GBK or Shift JIS may be valid UTF-8 by chance.

**Cost.** A mislabeled header also has its garbled reading in the index.

**Tests.** `TestCommentKeepsTheBoundariesAroundItsAnchor` and `TestUTF8HeaderTextMatchesUnderAnotherCharsetLabel` failed before.
