# `indexed` only if no text was left unread

## Problem

Extraction read a list of parts and elements, and ignored the rest silently. Chart labels, and a spreadsheet's diagrams, headers and
footers, were the latest omissions of `indexed` files. Each earlier fix had extended the list.

## Containers

The default is reversed. Every ZIP entry is read unless `undisplayedPart` names it, and letters in an element without a role make the file `partial`.
So does an unknown binary part, or a WMF or EMF picture that draws characters. A gap in the lists now costs a needless `partial`.
Indexing all character data instead was rejected, since formulas, field codes and deleted revisions would match.

## Comparison with other programs

The check is model-made. It lists the words of the reference that are not terms of the file, without numbers and single ASCII letters.

| Files | Reference |
|---|---|
| 175 Office, OpenDocument and RTF files: samples of Debian packages, and output of LibreOffice, pandoc and spreadsheet libraries | LibreOffice's rendering, through `pdftotext` |
| 40 PDF files | `pdftotext` |
| 80 HTML files | w3m |
| Text in 16 languages, each in a legacy encoding, JSON, XML and mail | The text before Python encoded it |

The reversed default was not sufficient, since displayed text is also in attributes, or is computed. Entries marked "read" came from reading the code.

| Missing from an `indexed` file | Now |
|---|---|
| Literals, currencies and month names of number formats, as in `INV0005` | `displayFormat` renders a second reading. Replacing the canonical form was rejected, since it would lose `2024-03-15` |
| List labels, phonetic guides, macro buttons, drop-down entries, trend lines, ods sheet names, RTF formulas | Extracted |
| A rotated axis title in a PDF file, which PDFium returned as three lines | Both readings, as for a hyphen |
| Read: HTML form controls, and adjacent links that CSS separates | Extracted |
| Read: OLE objects and metafiles in RTF; PDF stamps, stamped scans, and one word without Unicode values among many | `partial` |

The remaining differences in `indexed` files, as far as they were traced, are words that the reference clipped, wrapped or joined, fields and pivot tables
that LibreOffice recomputed, image names that w3m shows, and words with a superscript such as `n<sup>th</sup>`, which match as two terms. All 8 Windows-1252 texts were complete,
and the 8 in other undeclared encodings were `partial`. Now [every undeclared code page is](bugs/bug-W16-W18-escapes-and-legacy-bytes.md#further-cases).

**Open.** Displayed attributes are still a list, as are RTF's optional destinations. Fractions and scientific formats match only as decimals, and make the file `partial`.
A slide with a background photograph and little text looks like a stamped scan in a PDF file, and is `partial`. Unused list labels and layouts match.
The cost of the further readings was not measured.

## Damaged CFF fonts

An earlier experiment left one of 115 font damages unreported, and its file was not kept. The repetition overwrote 512 bytes at every offset of the CFF fonts of
three files, with zeros and with random bytes: 135,080 cases. 641 passed the font check, and one of those lost a word of an `indexed` file. It lay in the last
97 bytes of a font, where only the final operator of each glyph was checked. The Private DICT is now parsed too: 328 cases pass, and none changes the text
of the two files that are otherwise intact. Damage that yields another valid font remains undetectable.

## Rebuilding

The version was a number to increment. A digest of the output for example files was rejected, since a fix usually concerns an input that
the examples lack. The version now contains a digest of the Go tokens of the extraction code, which `TestVersionCoversTheSource` recomputes.
A refactoring thereby costs a needless rebuild, at most once per upgrade.
