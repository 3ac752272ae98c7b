package heapsize

import (
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
)

// GetMemoryLimit returns the lowest of the machine's memory and the limits of the process's
// cgroups. It assumes 4 GiB on a system that reports none of them.
var GetMemoryLimit = sync.OnceValue(func() int64 {
	limit := int64(4 << 30)
	if kibibytes, err := strconv.ParseInt(readFieldAfter("/proc/meminfo", "MemTotal:"), 10, 64); err == nil {
		limit = kibibytes << 10
	}
	paths := []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"}
	for group := readFieldAfter("/proc/self/cgroup", "0::"); len(group) > 1; group = path.Dir(group) {
		paths = append(paths, path.Join("/sys/fs/cgroup", group, "memory.max"))
	}
	for _, limitPath := range paths {
		if byteCount, err := strconv.ParseInt(readFieldAfter(limitPath, ""), 10, 64); err == nil && byteCount > 0 {
			limit = min(limit, byteCount)
		}
	}
	return limit
})

// readFieldAfter returns the first word after label in a system file, or "".
func readFieldAfter(filePath, label string) string {
	content, _ := os.ReadFile(filePath)
	_, rest, _ := strings.Cut(string(content), label)
	for field := range strings.FieldsSeq(rest) {
		return field
	}
	return ""
}
