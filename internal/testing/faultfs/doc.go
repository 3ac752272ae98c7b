// Package faultfs adds two device faults to an in-memory file system: a failed sync that leaves its pages
// readable and clean but not durable, as Linux does, and reads that return EIO.
package faultfs
