// Package connectionlimit bounds the connections of a server by its limit of open files, and keeps callers
// without a credential from excluding the others.
package connectionlimit
