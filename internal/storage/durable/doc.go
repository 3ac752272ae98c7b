// Package durable writes small whole files and directories so that they survive a power loss.
//
// A file carries a format version and a checksum, and is replaced atomically: after a crash it has
// its old content or its new content. When a function returns nil, its effect is durable.
package durable
