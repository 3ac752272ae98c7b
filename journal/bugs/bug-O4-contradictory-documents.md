# The documents contradicted each other

**Found by** a model-made reading of the manual, which listed 11 pairs of statements.

**Cause.** A figure or rule stood in two places, and a change rewrote one. Each pair now has the statement that the code keeps: outcomes in a backup, clients at an upgrade, the use of
`cluster recover`, revocation, the waits for a turn, search workers, index lag, the alert for unavailable data, copies that replace a type, and the benchmark's latency limit.

The release archive lacked `proto/` and `examples/`, to which the manual links; `scripts/check-install.sh` now checks both. The PDFium licence texts were compared with those that another distribution ships.
Only two of its library versions can be read from the embedded build, and `licenses/pdfium/README.md` says which. `TestLicensesNameTheLinkedPDFium` fails at the next upgrade until the list is reviewed. No cost.
