package shard

import (
	"strings"
	"time"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// typicalPageEntryCount and typicalTailsBytes size the first allocations of a listing.
	typicalPageEntryCount = 64
	typicalTailsBytes     = 2 << 10
	// The blocks that hold the keys and descriptors of a page double between these sizes.
	minListingBlockBytes = 4 << 10
	maxListingBlockBytes = 32 << 10
	// maxPinnedScanDuration keeps one call within callTimeout while it reads a long history. The router continues the page.
	maxPinnedScanDuration = 250 * time.Millisecond
)

// listingBuilder fills a page. The limits in options count down.
type listingBuilder struct {
	options ListOptions
	page    Page
	// packer receives the entries if options.IsPacked. Otherwise they are copied to block.
	packer *object.ListingPacker
	block  []byte
	// deadline, unless it is zero, ends the page early, possibly without an item.
	deadline time.Time
}

// newListingBuilder returns a builder for a scan up to end. The caller calls finishPage.
func newListingBuilder(options ListOptions, end string) listingBuilder {
	builder := listingBuilder{options: options, page: Page{NextStart: end}}
	if options.IsPacked {
		builder.packer = object.NewListingPacker()
	}
	if options.IncludesTails {
		builder.page.Tails = make([]byte, 0, typicalTailsBytes)
	}
	return builder
}

// unboundedScanner is a store.DeadlineScanner that ignores the deadline.
type unboundedScanner struct{ store.Reader }

func (s unboundedScanner) ScanUntil(version keyspace.Version, keyRange keyspace.Range, _ time.Time, visit store.Visitor) (string, error) {
	return "", s.Scan(version, keyRange, visit)
}

func getDeadlineScanner(source store.Reader) store.DeadlineScanner {
	if scanner, supportsDeadline := source.(store.DeadlineScanner); supportsDeadline {
		return scanner
	}
	return unboundedScanner{source}
}

func (b *listingBuilder) scanRange(scanner store.DeadlineScanner, version keyspace.Version, keyRange keyspace.Range) error {
	nextStart, err := scanner.ScanUntil(version, keyRange, b.deadline, b.addEntry)
	if nextStart != "" {
		b.page.NextStart = nextStart
	}
	return err
}

// addEntry is a store.Visitor.
func (b *listingBuilder) addEntry(entry object.Entry) (resumeAt string) {
	childPrefix, isWitness := "", false
	if b.options.IsDelimited {
		childPrefix, isWitness = keyspace.GetChildPrefix(b.options.Prefix, entry.Key)
	}
	if isWitness {
		b.page.Witnesses = append(b.page.Witnesses, strings.Clone(entry.Key))
		b.options.MaxBytes -= len(entry.Key)
		resumeAt = keyspace.NewPrefixRange(childPrefix).End
		b.page.NextStart = max(b.page.NextStart, resumeAt)
	} else {
		b.storeEntry(entry)
		b.options.MaxBytes -= store.GetEntryBytes(entry)
	}
	if b.options.Limit--; b.options.Limit > 0 && b.options.MaxBytes > 0 && (b.deadline.IsZero() || time.Now().Before(b.deadline)) {
		return resumeAt
	}
	if b.page.NextStart = resumeAt; !isWitness {
		b.page.NextStart = keyspace.GetSuccessor(entry.Key)
	}
	return keyspace.MaxBound
}

func (b *listingBuilder) storeEntry(entry object.Entry) {
	if b.packer != nil {
		b.packer.AddEntry(entry)
		if b.options.IncludesTails {
			b.page.Tails = object.AppendTail(b.page.Tails, entry.Descriptor)
		}
		return
	}
	if b.page.Entries == nil {
		b.page.Entries = make([]object.Entry, 0, min(b.options.Limit, typicalPageEntryCount))
	}
	if entryBytes := store.GetEntryBytes(entry); entryBytes > cap(b.block)-len(b.block) {
		b.block = make([]byte, 0, max(entryBytes, minListingBlockBytes, min(2*cap(b.block), maxListingBlockBytes)))
	}
	keyOffset, descriptorOffset := len(b.block), len(b.block)+len(entry.Key)
	b.block = append(append(b.block, entry.Key...), entry.Descriptor...)
	entry.Key, entry.Descriptor = unsafe.String(&b.block[keyOffset], len(entry.Key)), b.block[descriptorOffset:len(b.block):len(b.block)]
	b.page.Entries = append(b.page.Entries, entry)
}

func (b *listingBuilder) finishPage() (err error) {
	if b.packer != nil {
		b.page.PackedEntries, err = b.packer.Finish()
	}
	return err
}
