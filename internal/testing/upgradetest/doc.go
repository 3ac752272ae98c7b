// Package upgradetest changes the releases and the keys of running clusters.
package upgradetest
