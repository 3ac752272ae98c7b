package publicapi

import quirev1 "github.com/palisade-docs/quire/proto/quire/v1"

// maxGRPCResponseBytes is the largest message that gRPC clients accept by default.
const maxGRPCResponseBytes = 4 << 20

// trimGRPCResponse omits optional bodies and ends pages early while a response exceeds maxGRPCResponseBytes.
func trimGRPCResponse(response any) {
	read, isRead := response.(*quirev1.ReadResponse)
	if !isRead {
		return
	}
	excessBytes := read.SizeVT() - maxGRPCResponseBytes
	for index := len(read.Gets) - 1; index >= 0 && excessBytes > 0; index-- {
		excessBytes -= len(read.Gets[index].Body)
		read.Gets[index].Body = nil
	}
	for hasShrunk := true; hasShrunk && excessBytes > 0; excessBytes = read.SizeVT() - maxGRPCResponseBytes {
		hasShrunk = false
		for _, page := range read.Lists {
			hasShrunk = halvePage(page) || hasShrunk
		}
	}
}

// halvePage returns false for a packed page, and for one with at most one item.
func halvePage(page *quirev1.ListResult) bool {
	removedCount := (len(page.Entries) + len(page.Prefixes)) / 2
	if len(page.PackedEntries) > 0 {
		return false
	}
	for range removedCount {
		lastEntry, lastPrefix := len(page.Entries)-1, len(page.Prefixes)-1
		if lastPrefix < 0 || lastEntry >= 0 && page.Entries[lastEntry].Key > page.Prefixes[lastPrefix].Prefix {
			page.NextStart, page.Entries = []byte(page.Entries[lastEntry].Key), page.Entries[:lastEntry]
		} else {
			page.NextStart, page.Prefixes = []byte(page.Prefixes[lastPrefix].Prefix), page.Prefixes[:lastPrefix]
		}
	}
	return removedCount > 0
}
