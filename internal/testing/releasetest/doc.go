// Package releasetest upgrades data directories and backups that the real binaries of earlier releases wrote.
// Its test runs only through scripts/check-upgrade.sh, which builds those binaries from the git history.
package releasetest
