# `indexed` only if no text was left unread

## Problem

Extraction read a list of parts and elements, and ignored the rest silently. Chart labels, and a spreadsheet's diagrams, headers and
footers, were the latest omissions of `indexed` files. Each earlier fix had extended the list.

## Containers

The default is reversed. Every ZIP entry is read unless `undisplayedPart` names it, and letters in an element without a role make the file `partial`.
So does an unknown binary part, or a WMF or EMF picture that draws characters. A gap in the lists now costs a needless `partial`.
Indexing all character data instead was rejected, since formulas, field codes and deleted revisions would match.

## Rebuilding

The version was a number to increment. A digest of the output for example files was rejected, since a fix usually concerns an input that
the examples lack. The version now contains a digest of the Go tokens of the extraction code, which `TestVersionCoversTheSource` recomputes.
A refactoring thereby costs a needless rebuild, at most once per upgrade.
