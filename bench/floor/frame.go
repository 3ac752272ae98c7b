//go:build linux

package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

// Sizes in bytes, including the frame header. Bundles and records are per transaction.
const (
	readSize, readReplySize = 150, 3500
	commitSize, checkSize   = 1500, 200
	bundleSize, recordSize  = 1000, 500
	ackSize, headerSize     = 60, 24
)

type pattern uint8

const (
	patternToday pattern = iota
	patternNoCheck
	patternParallel
	patternDirect
	patternConfirm
)

var patternNames = []string{"today", "nocheck", "parallel", "direct", "confirm"}

func (p pattern) usesVoterBundles() bool { return p == patternParallel || p == patternDirect }

type frameKind uint8

const (
	kindRead         frameKind = iota // generator to storage; id: transaction
	kindReadReply                     // storage to generator
	kindCommit                        // generator to gateway; id: transaction, argument: spacing in microseconds
	kindCommitReply                   // gateway to generator
	kindCheck                         // gateway to storage; id: batch, argument: index in the batch
	kindCheckReply                    // storage to gateway
	kindHolderBundle                  // gateway to holder; id: batch
	kindHolderAck                     // holder to gateway
	kindConfirmation                  // holder to leader
	kindVoterBundle                   // gateway to voter; id: batch
	kindRecords                       // gateway to leader; id: batch, argument: record group
	kindRecordsReply                  // leader to gateway
	kindEntry                         // leader to follower; id: log index, batchIDs: required bundles
	kindEntryAck                      // follower to leader
	kindDirectAck                     // voter to gateway; id: batch, argument: voter index
)

// frame is a header and batchIDs, padded to size bytes.
type frame struct {
	kind     frameKind
	pattern  pattern
	size     int
	id       uint64
	argument uint32
	batchIDs []uint64
}

func makeReply(request frame, kind frameKind, size int) frame {
	return frame{kind: kind, pattern: request.pattern, size: size, id: request.id, argument: request.argument}
}

func appendFrame(buffer []byte, f frame) []byte {
	end := len(buffer) + f.size
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(f.size))
	buffer = append(buffer, byte(f.kind), byte(f.pattern), 0, 0)
	buffer = binary.LittleEndian.AppendUint64(buffer, f.id)
	buffer = binary.LittleEndian.AppendUint32(buffer, f.argument)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.batchIDs)))
	for _, id := range f.batchIDs {
		buffer = binary.LittleEndian.AppendUint64(buffer, id)
	}
	return append(buffer, make([]byte, end-len(buffer))...)
}

// readFrame returns after the last byte of the frame's padding has arrived.
func readFrame(reader *bufio.Reader) (frame, error) {
	header, err := reader.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	f := frame{
		size: int(binary.LittleEndian.Uint32(header)), kind: frameKind(header[4]), pattern: pattern(header[5]),
		id: binary.LittleEndian.Uint64(header[8:]), argument: binary.LittleEndian.Uint32(header[16:]),
	}
	idCount := int(binary.LittleEndian.Uint32(header[20:]))
	paddingSize := f.size - headerSize - 8*idCount
	if paddingSize < 0 {
		return f, fmt.Errorf("frame size %d is too small for %d batch ids", f.size, idCount)
	}
	_, _ = reader.Discard(headerSize)
	for range idCount {
		encoded, err := reader.Peek(8)
		if err != nil {
			return f, io.ErrUnexpectedEOF
		}
		f.batchIDs = append(f.batchIDs, binary.LittleEndian.Uint64(encoded))
		_, _ = reader.Discard(8)
	}
	_, err = reader.Discard(paddingSize)
	return f, err
}
