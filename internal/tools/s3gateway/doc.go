// Package s3gateway serves the S3 protocol on top of the public Go client. versitygw supplies the
// verification of signatures, the decoding of streaming payloads, the errors and most XML schemas.
//
// Invariants:
//   - Object KEY of bucket NAME is the Quire key NAME/KEY, with the same body.
//   - The root credential only looks up tokens and bucket records, and deletes expired uploads. Every other
//     call carries the caller's own token, so the cluster decides what a caller may do.
//   - Each request commits at most one transaction, after its whole body has been verified. Its
//     conditions are reads of that transaction.
//   - The versions of an object are its retained history. The gateway stores none of its own.
//   - All state is in the cluster, under the caller's prefix or among its hidden keys. Any gateway
//     can serve any request.
package s3gateway
