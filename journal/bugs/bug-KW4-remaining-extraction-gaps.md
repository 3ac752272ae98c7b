# Displayed text that is not found, and text that nobody sees

**Found by** model-made reviews of the extractors. KH14 and KH9, from the same list, are at the end.

| Case | State |
|---|---|
| `n<sup>th</sup>` | Fixed with [W43](bug-W43-split-and-joined-words.md) |
| RTF destinations | `\ud`, which has the characters that the code page lacks, and the optional forms of text boxes are now read (`TestTextOutsideParagraphsIsExtracted`). Other optional destinations are skipped, as the format prescribes for a reader that does not know them |
| Fields that an editor recomputes, and pivot tables that it refreshes | Open. The file does not have that text |
| Font damage that yields another valid font | Open. Nothing in the file tells it from an intended font |
| Attributes outside the list; unused labels and layouts | Open, not attempted |
| `C:\new` also matches `ew` | Open: `TestKnownIssueBackslashInAPathStartsAnEscape`. A rule for drive letters was rejected on paper, since the same bytes in `"Q:\nwhy"` are an escape, and it would lose the word `why` |

**KH14.** A body that fits neither the disk nor the memory, or that is unreadable, is now a notice in `cluster status`. `TestFailingBodyDelaysOnlyTheScopesThatHoldIt` shows that it delays only its scopes, also after a restart.
Two tenants can still hold all extraction slots. By reading, a third waits for one batch, since slots are granted in order. That is a delay and was left.

**KH9.** Searches beyond the capacity of the builders are refused with `overloaded`. That needs speed work, and was not run again.
