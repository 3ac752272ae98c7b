# W125: the rule for drop caps moved capitals between rotated PDF words

Found by a model-made tester, in files of pdfLaTeX, Chromium and LibreOffice with several lines at 90 or 270 degrees. One lost 8 of 40 words, although it was `indexed`: "Walter" became `alter` and `wyoung`.
Release 0.5.0 found them all; the rule came with the fix of words at drop caps.

**Cause.** The rule compared the heights of boxes on the page. That of a rotated letter is its width, so a `W` or `T` counted as a large initial.

**Fix.** Both the initial and the letter that it joins must be upright, within 11 degrees for the skew of a scan. A drop cap in rotated text stays a word of its own, as in 0.5.0.

**Test.** `TestWideCapitalOfARotatedLineIsNoDropCap` had such words before the fix. The tester's script finds every word on a real node.
