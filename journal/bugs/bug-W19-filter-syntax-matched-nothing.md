# `budget owner:ann` had no hits and no error

`owner:ann` was the phrase `"owner ann"`, so a user who meant a filter concluded that no file matched.

The parser now refuses an unquoted `name:value`, and shows the quoted form. A list of known names was rejected, since any name missing
from it would keep the fault. Times, URLs, `std::sort`, `C:\Users` and `Re:` remain words. The syntax is thereby free for real filters.

**Test.** `TestFiltersAreRefusedWithAnEquivalentPhrase`.
