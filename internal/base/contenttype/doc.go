// Package contenttype classifies a body by its first bytes and its declared type.
//
// Gateways, clients and index builders share it, so that a body gets the same class whichever tool
// uploaded it. Nothing here reads more than HeadBytes of a body.
package contenttype
