package api

// SuspensionPage is the last page of ExportOutcomes while the cluster refuses chosen ids for lack of outcomes.
// Importing it ends the import, and starts that refusal for the outcome retention. No other page has its first byte.
const SuspensionPage = "\x03"
