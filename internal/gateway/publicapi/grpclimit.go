package publicapi

import quirev1 "github.com/palisade-docs/quire/proto/quire/v1"

// maxGRPCResponseBytes is the largest message that gRPC clients accept by default, less a margin for gzip,
// which adds about 1.3 KB to incompressible data.
const maxGRPCResponseBytes = 4<<20 - 4<<10

// trimGRPCResponse shortens a response only if it exceeds maxGRPCResponseBytes. It never shortens the data of
// ReadBody or a watched transaction, because a caller would take the remainder for complete.
func trimGRPCResponse(request, response any) {
	switch response := response.(type) {
	case *quirev1.ReadResponse:
		trimReadResponse(response)
	case *quirev1.WatchResponse:
		if request.(*quirev1.WatchRequest).MaxResponseBytes == 0 && response.SizeVT() > maxGRPCResponseBytes {
			trimWatchResponse(response)
		}
	}
}

// trimWatchResponse leaves the later transactions to the next call.
func trimWatchResponse(watch *quirev1.WatchResponse) {
	for len(watch.Transactions) > 1 && watch.SizeVT() > maxGRPCResponseBytes {
		keptCount := len(watch.Transactions) / 2
		watch.Through, watch.Transactions = watch.Transactions[keptCount].Version-1, watch.Transactions[:keptCount]
	}
}

// trimReadResponse omits optional bodies and ends pages early.
func trimReadResponse(read *quirev1.ReadResponse) {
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
