# Extracting the text of documents

## Problem

Office and PDF files were never found, and one file was text or not depending on the tool that uploaded it. Answers must stay exact, so the
result for a body may not depend on the node or its load. That rules out timeouts. docs/text-search.md has the recall and the speeds.

## PDF

go-pdfium ships PDFium as WebAssembly, but wazero has no step limit, and Go cannot preempt compiled WebAssembly. The module is rewritten
when it loads: every loop increments a counter, and every 8,192nd iteration calls a harmless export that has a listener. go-pdfium does not
export the module's bytes, so `go:linkname` reaches them. Its pool mounts the host's root directory by default and shares one context, so
the C API is called directly, in a new instance for each file. Compiling takes 7 s of CPU time. Tests under the race detector interpret instead.

- PDFium's own text gave 96.97% for `bash.pdf`, with words such as `ifthe`: Ghostscript writes some spaces as character spacing. Splitting at
  gaps between character boxes gave 99.95%, and all PDF files rose from 99.91% to 99.97%. The speed fell from 1.07 to 0.91 MB/s.
- A file does not say whether a hyphen at a line end belongs to the word, so both forms are indexed.

## Other formats

Office files are streamed through `archive/zip` and `encoding/xml`, under one budget of expanded bytes. excelize would render number formats
more fully, but its work could not be charged to that budget. It was not measured. HTML uses the tokenizer of `x/net/html`, and mail go-message.

Slides first scored 90%. The reference was wrong: it was `pdftotext` of the rendered slides, whose narrow cells break words. Against the
paragraphs of LibreOffice's flat XML export they score 100%.

A skip reason is the only term of its document, so merges, files and standbys needed no change. Extracted text is not stored, and a snippet
extracts again: 0.2 s for four hits in PDF manuals.

## Notes

`BenchmarkRebuild`, 100,000 notes ten times, three alternating runs on an idle 32-core VM:

| | Notes per second | CPU seconds |
|---|---|---|
| Before | 54,982 (54,887-61,243) | 53.0 (50.4-57.5) |
| After | 56,562 (51,818-59,544) | 52.7 (52.7-55.8) |

The binary grew from 45 to 56 MB. The added packages take 0.3 ms and 0.2 MB to initialize.

## Commit latency during an import

Three nodes share one idle 32-core VM and serve 2,000 folder transactions per second. Within a window of 15 s, three tenants import
354 documents (62 MB) each. The figures are the p99 of whole transactions, as the median and the range of three runs. Without an import it is 7 to 11 ms.

| | p99, ms | Ratio to the preceding quiet window |
|---|---|---|
| No extraction, only the upload | 11.5 (11.1-12.2) | 1.42 (1.39-1.62) |
| In the node's process, 7 workers per node | 17.1 (16.7-18.3) | 2.17 (1.76-2.18) |
| In the node's process, 2 workers | 20.6 (17.7-21.2) | 2.20 (1.86-2.41) |
| Child process at niceness 10, 4 workers | 20.4 (18.7-24.2) | 2.49 (2.27-2.91) |

Two wrong guesses: that the workers took too many cores, and that they disturbed the node's garbage collector. All these windows include the
compilation of PDFium on every node. The child process stays for another reason: a fatal error of a parser does not end the node.

A third wrong guess was the compilation. With a window of its own for that:

| Child process | p99, ms | Ratio |
|---|---|---|
| Only the first PDF file on each node | 12.9 (12.4-13.4) | 1.49 (1.43-1.61) |
| The import after it, 4 workers and 8 threads. Chosen | 17.8 (17.7-17.9) | 2.07 (2.04-2.14) |
| The import after it, 1 worker and 2 threads | 20.2 (14.2-24.7) | 2.34 (1.71-2.42) |

The target of 1.5 is missed, and the cause is unknown. The upload alone uses most of that margin. Fewer workers never helped, so the cost
is not in proportion to the CPU time of extraction. Untested candidates are first-touch page faults in the VM, and the node's own work of fetching
bodies and merging their segments. Separate machines were not measured.

## An independent check

Another model checked a cluster of three processes. Files on both sides of each size, count and nesting limit got the documented status;
for PDF only the memory limit was exceeded. Meanwhile a neighbour's note was searchable after 20 ms (at most 44 ms, 63 samples). The
resident memory peaked at 0.8 GiB in one node and 1.0 GiB in its child, so the limits for one file do not keep a node within 1 GiB.

The check found these losses of text, all but one with the status `indexed`:

| Input | Fix |
|---|---|
| Mail after a byte order mark, or with 512 bytes of recipients before `From`; PDF after a mark or white space | Detected |
| An attached message that detection misses | Its declared type decides |
| 8-bit mail uploaded with the `charset` that `file --mime` reports | It was decoded twice. A part's own charset now wins |
| The encoding in an XML declaration | Honoured, on the plain text path so that large XML files keep no limit |
| A missing boundary, a malformed part header, invalid quoted-printable text | `damaged`. Indexing the raw remainder would add base64 as words |

Still lost: the text after an unclosed `<script>` in Markdown that starts with an HTML tag or comment, since the stored type
does not say whether HTML was declared or detected. RTF after a byte order mark, and mail with bare CR line ends, are not decoded.
