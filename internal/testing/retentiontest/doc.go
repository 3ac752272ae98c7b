// Package retentiontest tests retained history on simulated clusters, through the Go client.
package retentiontest
