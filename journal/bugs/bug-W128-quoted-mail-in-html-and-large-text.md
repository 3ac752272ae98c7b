# W128: a quoted message made the scripts of a page match, and large text `too_large`

**Found by** a model-made tester, as a regression of [W115](bug-W115-words-at-hidden-text-and-color-codes.md). No release has the first case.

| Input | Cause | Fix |
|---|---|---|
| HTML with a MIME header in its first five lines | The rest of the source was read as the body of the message | `decodeQuotedHTML` passes only the displayed text, to the end of the enclosing element |
| 75 MB of text with such a header | The body had the limits of a document | After `too_large`, the builder indexes it as plain text |

**Cost.** Such a text is read twice. It is `partial`, since its message stays encoded. A page that quotes a message with an unreadable part is `partial` too, as plain text is.

**Tests.** `TestMarkupAfterAQuotedMessageIsNotExtracted` and `TestTextThatQuotesMailHasNoSizeLimit`. The tester's script passes.
