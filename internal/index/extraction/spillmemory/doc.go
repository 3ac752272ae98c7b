// Package spillmemory supplies the large buffers of an extraction. They lie outside the Go heap, so growth
// copies nothing and triggers no garbage collection.
//
// On Linux and macOS, the part of the process's buffers above a limit maps unnamed files. The kernel can reclaim
// those pages, so a small node extracts the same documents as a large one. If the disk cannot take a
// file, the buffer uses ordinary memory up to a second limit, above which its growth fails.
package spillmemory
