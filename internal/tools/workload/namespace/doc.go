// Package namespace generates the benchmark's tenants, folders, file names and note text.
//
// Invariants:
//   - Everything is a pure function of Parameters. A change of output needs a new FormatVersion.
//   - Memory is 4 bytes per folder. Any folder, name or body is generated alone, in any order.
//   - A file's name embeds its id, so it is unique in the namespace and absent from every other folder.
//   - No folder lies inside another, so no listing depends on another folder's keys.
package namespace
