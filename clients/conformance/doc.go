// Package conformance runs the same scenarios through the client of each language, against node processes with TLS
// and tokens. scripts/check-clients.sh builds the clients and passes their drivers with -driver.
package conformance
