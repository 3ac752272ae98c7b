# If-Match missed a changed type on objects of release 0.2.0

An earlier model-made check had recorded this. The HTTP ETag covers a stated content type, but releases up to 0.2.0 did not record
whether a type was stated. Two such objects with one body and different types had one ETag, so `If-Match` overwrote the change.

For an object without the mark, the node now detects the type from the first 512 bytes, and treats any other stored type as stated.
Always covering the type would have changed the documented ETag of every plain object. Comparing with the list of detectable
types would have missed the commonest change, from `application/octet-stream` to `application/pdf`.

`TestETagCoversAStatedTypeThatIsNotMarkedAsDeclared` shows it, and the reproduction script `if-match-misses-metadata-change` passes.

Cost: a HEAD, a large or conditional GET and a write with an ETag condition read the start of such a body, and fail if it is
unavailable. The affected old objects get a new ETag once, as does one whose type a later release detects differently.
[A later fix](bug-L13-stalls-and-false-refusals.md) reduced both costs.
