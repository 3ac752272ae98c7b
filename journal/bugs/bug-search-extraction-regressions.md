# Fixes of the extraction missed other text

**Found by** a model-made test of search, which compared recent fixes with the commit before them.

| Symptom | Cause | Fix |
|---|---|---|
| A log of `Date:` lines was `too_large`, and saved HTTP headers lost words. Mail that began with unknown fields was not decoded | 512 bytes cannot tell them apart, and a list of common fields guessed | The list is gone. The index reads a header of up to 64 KiB, and requires two indicators of mail. A shared worker passes such a body to its tenant's queue |
| 742 with the format `[>=1000000]0.0,,"M";...;0` was indexed as `0.0` | The first section applied to all cells | Conditions select the section |
| `48213<sup>a</sup>` was one word. An unclosed CDATA section made the rest of a page source | Any letter counted as an ordinal suffix. CDATA was always allowed | A list of suffixes. CDATA only if all sections can be closed |
| Intact PDF files were `partial` | Black inline images looked zeroed, and `endstream` within data ended a stream | Inline images are skipped, and a correct direct `/Length` is used |
| A 20 MiB document waited for another tenant's whole import on a small node | Admission always preferred the smaller body | Large bodies wait in order of arrival |

**Cost.** `2<sup>e</sup>` is two words. Mail with only unknown fields in its first 512 bytes gets the detected type `text/plain`, although it is indexed as mail.

**Tests.** New cases of `TestMailWithLongLeadingFieldsIsDecoded`, `TestNumbersAreFormattedAsDisplayed`, `TestDisplayedPhrasesAreExtracted` and `TestPDFWithoutDataLossIsComplete` failed without the fixes.
See also `TestLongHeaderWithoutMailFieldsIsPlainText`, `TestMailWithUnknownLeadingFieldsUsesTheQueueOfItsTenant` and `TestLargeBodyIsAdmittedBeforeLaterSmallerOnes`.
The five reproduction scripts pass. In `large-document-starves-behind-import`, the document was searchable after 2.9 s, and the import after 79 s.

## Further cases

A later model-made test of the index found three more. Their reproduction scripts pass, and each test failed before.

| Symptom | Fix | Test |
|---|---|---|
| -742 with the format `0.0,,"M";-0` was indexed as `-0.0` | The sign selects among sections without a condition | `TestNumbersAreFormattedAsDisplayed` |
| The text "Power BI/Tableau" counted as an inline image, and hid a zeroed sector | An inline image needs one of its keys and an `ID` operator | `TestPDFWithDataLossIsNotComplete` |
| An mbox file whose long first header had a malformed line was not decoded | After an mbox separator, two fields suffice, as in a short header | `TestMailboxWithLongMalformedFirstHeaderIsDecoded` |
