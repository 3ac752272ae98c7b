package bindings

// Span is at most 128 consecutive entries of a view.
type Span struct {
	leaf       *node
	start, end int
}

// GetEntry returns the entry with index in the span.
func (s Span) GetEntry(index int) Entry { return s.leaf.getEntry(s.start + index) }

// listDocuments returns the document of each entry, in buffer.
func (s Span) listDocuments(buffer *[maxSlotCount]uint32) []uint32 {
	slots, records := s.leaf.slots[s.start:s.end], s.leaf.loadPage().records
	documents := buffer[:len(slots)]
	for offset, index := range slots {
		documents[offset] = records[index].document
	}
	return documents
}

// VisitSpans visits all entries in key order. documents has an element for each entry of span, and is valid during the visit.
func (v *View) VisitSpans(visit func(span Span, documents []uint32)) {
	var buffer [maxSlotCount]uint32
	v.visitRecords("", func(leaf *node, start, end int) bool {
		span := Span{leaf, start, end}
		visit(span, span.listDocuments(&buffer))
		return true
	})
}

// listTextDocuments is listDocuments without the entries that have no document.
func (s Span) listTextDocuments(buffer *[maxSlotCount]uint32) []uint32 {
	records, count := s.leaf.loadPage().records, uint(0)
	for _, index := range s.leaf.slots[s.start:s.end] {
		document := records[index].document
		if buffer[count%maxSlotCount] = document; document != 0 {
			count++
		}
	}
	return buffer[:count]
}
