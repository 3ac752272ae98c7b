# `export` made a private file readable by all

A model-made test of the operator's tools exported over a file of mode 0600, which then had 0644. The export renames a new file over the old one,
and the new one had the default mode. It now gets the permission bits of the regular file that it replaces, before any byte is written.

`TestExportKeepsThePermissionsOfAReplacedFile` fails without the fix. Cost: one `lstat` for each file. Access control lists are not copied.

A second test showed that root's export then locked the owner out of a 0600 file. The owner and group are now copied too, where that is permitted
(`TestExportByRootKeepsTheOwnerOfAReplacedFile`).
