package certifier

import (
	"encoding/binary"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
)

// In a body of bodyKindRecords, each record follows a varint: twice the index of its bundle, plus one if the group id
// and the batch id come between them. Otherwise it has the batch of the previous record.

// Run is records, each encoded by AppendRecord, whose bundles are consecutive in one stored batch.
type Run struct {
	// Ref is zero for records that cannot commit.
	Ref        object.BatchRef
	FirstIndex uint32
	Records    [][]byte
}

// EncodeRuns returns the entry body for the records of runs.
func EncodeRuns(runs ...Run) []byte {
	size := 1
	for _, run := range runs {
		size += 2 * binary.MaxVarintLen64
		for _, record := range run.Records {
			size += 2*binary.MaxVarintLen32 + len(record)
		}
	}
	body := append(make([]byte, 0, size), bodyKindRecords)
	var previous object.BatchRef
	for _, run := range runs {
		for offset, record := range run.Records {
			header := 2 * (uint64(run.FirstIndex) + uint64(offset))
			if len(body) > 1 && run.Ref == previous {
				body = binary.AppendUvarint(body, header)
			} else {
				body = binary.AppendUvarint(binary.AppendUvarint(body, header+1), run.Ref.GroupID)
				body, previous = binary.LittleEndian.AppendUint64(body, run.Ref.BatchID), run.Ref
			}
			body = codec.AppendBytes(body, record)
		}
	}
	return body
}

// SplitChains returns a Run for each record of a result of EncodeRuns, together with those that are chained to it.
// It returns false for any other body. The runs alias body.
func SplitChains(body []byte) (chains []Run, isValid bool) {
	recordCount := 0
	if len(body) == 0 || body[0] != bodyKindRecords || visitRecords(body[1:], func(BundleLocation, EncodedRecord) { recordCount++ }) != nil {
		return nil, false
	}
	records, chains, isValid := make([][]byte, 0, recordCount), make([]Run, 0, recordCount), true
	_ = visitRecords(body[1:], func(location BundleLocation, record EncodedRecord) {
		if !record.isChained() || len(chains) == 0 {
			chains = append(chains, Run{Ref: location.Batch, FirstIndex: location.Index})
			isValid = isValid && !record.isChained()
		}
		last := &chains[len(chains)-1]
		isValid = isValid && location == BundleLocation{last.Ref, last.FirstIndex + uint32(len(last.Records))}
		records = append(records, record)
		last.Records = records[len(records)-len(last.Records)-1:]
	})
	return chains, isValid
}

// BundleLocation is the position of a bundle in a stored batch.
type BundleLocation struct {
	Batch object.BatchRef
	Index uint32
}

// Batch is the decoded records of one entry. Record i has its bundle at Locations[i].
type Batch struct {
	Records   []EncodedRecord
	Locations []BundleLocation
}

// GetBundleRef returns the bundle of the record at index.
func (b *Batch) GetBundleRef(index uint32) object.BundleRef {
	return object.BundleRef{Batch: b.Locations[index].Batch, Index: b.Locations[index].Index, Hash: b.Records[index].GetBundleHash()}
}

// DecodeEntry splits an entry of records into records that may alias entry. It fails for any other entry.
func DecodeEntry(entry []byte) (Batch, error) {
	entry, err := decompressEntry(entry)
	if err != nil {
		return Batch{}, err
	}
	_, kind, payload := splitEntry(entry)
	visitPayload := visitRecords
	if kind == bodyKindSingleBatch {
		visitPayload = visitSingleBatch
	} else if kind != bodyKindRecords {
		return Batch{}, fmt.Errorf("entry has body kind %d, expected %d: %w", kind, bodyKindRecords, codec.ErrMalformed)
	}
	recordCount := 0
	if err := visitPayload(payload, func(BundleLocation, EncodedRecord) { recordCount++ }); err != nil {
		return Batch{}, fmt.Errorf("batch of %d bytes: %w", len(payload), err)
	}
	batch := Batch{Records: make([]EncodedRecord, 0, recordCount), Locations: make([]BundleLocation, 0, recordCount)}
	err = visitPayload(payload, func(location BundleLocation, record EncodedRecord) {
		batch.Records, batch.Locations = append(batch.Records, record), append(batch.Locations, location)
	})
	return batch, err
}

func visitRecords(payload []byte, visit func(BundleLocation, EncodedRecord)) error {
	reader := codec.NewReader(payload)
	var location BundleLocation
	for isFirst := true; len(reader.GetRemaining()) > 0; isFirst = false {
		header := reader.ReadUvarint()
		if header%2 == 1 {
			location.Batch = object.BatchRef{GroupID: reader.ReadUvarint(), BatchID: reader.ReadUint64()}
		} else if isFirst {
			return fmt.Errorf("the first record names no batch: %w", codec.ErrMalformed)
		}
		location.Index = uint32(header / 2)
		visit(location, reader.ReadBytes())
	}
	return reader.Finish()
}

// visitSingleBatch reads a group id, a batch id, a count, and one record for each bundle of that batch.
func visitSingleBatch(payload []byte, visit func(BundleLocation, EncodedRecord)) error {
	reader := codec.NewReader(payload)
	ref := object.BatchRef{GroupID: reader.ReadUvarint(), BatchID: reader.ReadUint64()}
	for index := range reader.ReadCount() {
		visit(BundleLocation{Batch: ref, Index: uint32(index)}, reader.ReadBytes())
	}
	return reader.Finish()
}
