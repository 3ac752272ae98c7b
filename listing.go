package quire

import (
	"context"
	"maps"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/client/transaction"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// maxPageItemCount is the server's limit on one page.
	maxPageItemCount = 10_000
	// firstScanPageItemCount is smaller because the caller of Scan may stop early.
	firstScanPageItemCount = 1000
	// witnessPageItemCount is the first page of a search for one key under a child prefix.
	witnessPageItemCount = 16
	pageGrowthFactor     = 4
)

// listQuery describes one listing.
type listQuery struct {
	prefix string
	// start is the inclusive lower bound. It is at least prefix.
	start       string
	limit       int
	isRecursive bool
}

func (q listQuery) buildRequest(start string, itemCount int) *quirev1.List {
	request := &quirev1.List{Prefix: q.prefix, Recursive: q.isRecursive, Limit: uint32(itemCount), Packed: true}
	if q.limit > 0 {
		request.Limit = uint32(min(itemCount, q.limit))
	}
	if start != q.prefix {
		request.Start = []byte(start)
	}
	return request
}

func (s *session) fetchPage(ctx context.Context, request *quirev1.List) (listPage, error) {
	response, err := s.sendRead(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{request}})
	if err != nil {
		return listPage{}, err
	}
	return response.pages[0], nil
}

// collectListing returns the whole listing that begins with the stored page firstPage.
func (s *session) collectListing(ctx context.Context, query listQuery, firstPage listPage) (*Listing, error) {
	listing := &Listing{Version: s.version}
	record := s.reads.BeginScan(query.prefix, query.start)
	isLimitReached := query.limit > 0 && len(firstPage.entries)+len(firstPage.children) >= query.limit
	// A transaction that is told that nothing follows the limit would depend on the whole remainder.
	if s.overlay == nil && firstPage.nextStart == "" && (record == nil || !isLimitReached) {
		listing.Entries = firstPage.entries
		for _, child := range firstPage.children {
			listing.Prefixes = append(listing.Prefixes, child.prefix)
			record.AddItem(child.prefix, true, child.witness)
		}
		record.MarkComplete()
		return listing, nil
	}

	cursor := s.newCursor(query, s.overlay, firstPage, maxPageItemCount)
	defer cursor.closeCursor()
	nextStart, err := cursor.visitItems(ctx, record, func(item ListItem) bool {
		if item.IsPrefix {
			listing.Prefixes = append(listing.Prefixes, item.Key)
		} else {
			listing.Entries = append(listing.Entries, item.ObjectInfo)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	if record != nil || !cursor.isStoreExhausted() {
		listing.NextStart = nextStart
	}
	return listing, nil
}

// scanListing calls visit for each item until it returns false. visit may write to the transaction.
func (s *session) scanListing(ctx context.Context, query listQuery, visit func(ListItem) bool) error {
	firstPage, err := s.fetchPage(ctx, query.buildRequest(query.start, firstScanPageItemCount))
	if err != nil {
		return err
	}
	cursor := s.newCursor(query, s.overlay.CloneOverlay(), firstPage, firstScanPageItemCount)
	defer cursor.closeCursor()
	_, err = cursor.visitItems(ctx, s.reads.BeginScan(query.prefix, query.start), visit)
	return err
}

// listCursor merges the stored pages of a listing with a transaction's overlay, in key order.
type listCursor struct {
	session *session
	query   listQuery
	overlay *transaction.Overlay[value]
	pin     *pin
	// page holds the stored items that are not consumed yet.
	page listPage
	// pageItemCount is the size of the last request.
	pageItemCount int
	// own is the next item of the overlay, or has an empty Key.
	own ListItem
}

func (s *session) newCursor(query listQuery, overlay *transaction.Overlay[value], firstPage listPage, pageItemCount int) *listCursor {
	cursor := &listCursor{session: s, query: query, overlay: overlay, page: firstPage, pageItemCount: pageItemCount}
	if query.limit > 0 {
		cursor.pageItemCount = min(pageItemCount, query.limit)
	}
	if firstPage.nextStart != "" || overlay != nil && len(firstPage.children) > 0 {
		cursor.pin = s.acquirePin(query.prefix)
	}
	cursor.seekOwnItem(query.start)
	return cursor
}

func (c *listCursor) closeCursor() { c.pin.releaseReference() }

// visitItems extends record before each call of visit, which may therefore commit. It returns the
// start of the remainder if the limit or visit ended the listing.
func (c *listCursor) visitItems(ctx context.Context, record *transaction.ScanRecord, visit func(ListItem) bool) (nextStart string, err error) {
	for itemCount := 1; ; itemCount++ {
		item, witness, err := c.readItem(ctx)
		if err != nil {
			return "", err
		}
		if item.Key == "" {
			record.MarkComplete()
			return "", nil
		}
		record.AddItem(item.Key, item.IsPrefix, witness)
		if !visit(item) || itemCount == c.query.limit {
			return transaction.GetItemEnd(item.Key, item.IsPrefix), nil
		}
	}
}

// readItem returns the next item, or one with an empty Key at the end. witness is the stored key
// that proves a child prefix, and is empty if the transaction's own write proves it.
func (c *listCursor) readItem(ctx context.Context) (item ListItem, witness string, err error) {
	for {
		if err := c.fillPage(ctx); err != nil {
			return ListItem{}, "", err
		}
		storedKey, isChild := c.peekStoredItem()
		if c.own.Key != "" && (storedKey == "" || c.own.Key <= storedKey) {
			if item = c.own; item.Key == storedKey {
				c.takeStoredItem(isChild)
			}
			item.Metadata = maps.Clone(item.Metadata)
			c.seekOwnItem(transaction.GetItemEnd(item.Key, item.IsPrefix))
			return item, "", nil
		}
		if storedKey == "" {
			return ListItem{}, "", nil
		}
		item, witness = c.takeStoredItem(isChild)
		switch {
		case !isChild && c.overlay.IsDeleted(item.Key):
			continue
		case isChild && c.overlay.IsDeleted(witness):
			if witness, err = c.findWitness(ctx, item.Key, witness); err != nil {
				return ListItem{}, "", err
			}
			if witness == "" {
				continue
			}
		}
		return item, witness, nil
	}
}

func (c *listCursor) isStoreExhausted() bool {
	return len(c.page.entries)+len(c.page.children) == 0 && c.page.nextStart == ""
}

// fillPage fetches pages until one has an item or the store has no more.
func (c *listCursor) fillPage(ctx context.Context) (err error) {
	for len(c.page.entries)+len(c.page.children) == 0 && c.page.nextStart != "" {
		start := c.overlay.SkipDeletedPrefix(c.page.nextStart)
		if start >= keyspace.NewPrefixRange(c.query.prefix).End {
			c.page = listPage{}
			return nil
		}
		if err := c.pin.checkRefusal(); err != nil {
			return err
		}
		// Pages grow beyond the limit because the overlay may have deleted any number of items.
		c.pageItemCount = min(pageGrowthFactor*c.pageItemCount, maxPageItemCount)
		unlimited := listQuery{prefix: c.query.prefix, isRecursive: c.query.isRecursive}
		if c.page, err = c.session.fetchPage(ctx, unlimited.buildRequest(start, c.pageItemCount)); err != nil {
			return err
		}
	}
	return nil
}

// peekStoredItem returns the key of the first item of the page, or "".
func (c *listCursor) peekStoredItem() (key string, isChild bool) {
	switch entries, children := c.page.entries, c.page.children; {
	case len(children) > 0 && (len(entries) == 0 || children[0].prefix < entries[0].Key):
		return children[0].prefix, true
	case len(entries) > 0:
		return entries[0].Key, false
	default:
		return "", false
	}
}

func (c *listCursor) takeStoredItem(isChild bool) (item ListItem, witness string) {
	if isChild {
		item.Key, item.IsPrefix, witness = c.page.children[0].prefix, true, c.page.children[0].witness
		c.page.children = c.page.children[1:]
	} else {
		item.ObjectInfo, c.page.entries = c.page.entries[0], c.page.entries[1:]
	}
	return item, witness
}

// seekOwnItem sets c.own to the item of the overlay's first object from start.
func (c *listCursor) seekOwnItem(start string) {
	c.own = ListItem{}
	own := c.overlay.FindFirstValue(c.query.prefix, start)
	if own == nil {
		return
	}
	c.own.ObjectInfo = own.info
	if prefix, isNested := keyspace.GetChildPrefix(c.query.prefix, own.info.Key); isNested && !c.query.isRecursive {
		c.own = ListItem{ObjectInfo: ObjectInfo{Key: prefix}, IsPrefix: true}
	}
}

// findWitness returns the first stored key under prefix that follows deletedWitness and that the
// overlay has not deleted, or "". The overlay has no object in that range.
func (c *listCursor) findWitness(ctx context.Context, prefix, deletedWitness string) (string, error) {
	search := listCursor{
		session:       c.session,
		query:         listQuery{prefix: prefix, isRecursive: true},
		overlay:       c.overlay,
		page:          listPage{nextStart: keyspace.GetSuccessor(deletedWitness)},
		pageItemCount: witnessPageItemCount / pageGrowthFactor,
	}
	item, _, err := search.readItem(ctx)
	return item.Key, err
}
