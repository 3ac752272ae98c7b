// Package storetest holds the conformance suite of store.Store and its brute-force model.
package storetest
