package changejournal

import (
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// mutationOverheadBytes is the size of an object.Mutation.
const mutationOverheadBytes = 40

// GetCommitBytes returns the size by which commit counts toward a byte limit.
func GetCommitBytes(commit object.Commit) int {
	byteCount := len(commit.Mutations) * mutationOverheadBytes
	for _, mutation := range commit.Mutations {
		byteCount += len(mutation.Key) + len(mutation.Descriptor)
	}
	return byteCount
}

// SumCommitBytes is GetCommitBytes for several commits.
func SumCommitBytes(commits []object.Commit) (byteCount int) {
	for _, commit := range commits {
		byteCount += GetCommitBytes(commit)
	}
	return byteCount
}

// ClipMutations returns the part of the sorted mutations that lies in keyRange, without copying.
func ClipMutations(mutations []object.Mutation, keyRange keyspace.Range) []object.Mutation {
	if len(mutations) > 0 && mutations[0].Key < keyRange.Start {
		mutations = mutations[sort.Search(len(mutations), func(index int) bool { return mutations[index].Key >= keyRange.Start }):]
	}
	end := len(mutations)
	if end > 0 && mutations[end-1].Key >= keyRange.End {
		end = sort.Search(end, func(index int) bool { return mutations[index].Key >= keyRange.End })
	}
	return mutations[:end:end]
}

// SplitCommits divides the sorted commits into those at or below version and those above it.
func SplitCommits(commits []object.Commit, version keyspace.Version) (through, after []object.Commit) {
	index := sort.Search(len(commits), func(index int) bool { return commits[index].Version > version })
	return commits[:index:index], commits[index:]
}

// AppendCommits appends the encoding of commits, which are in ascending order.
func AppendCommits(buffer []byte, commits []object.Commit) []byte {
	return appendCommits(buffer, commits, nil)
}

// appendCommits is AppendCommits with the Bundles of a Block.
func appendCommits(buffer []byte, commits []object.Commit, bundles [][]byte) []byte {
	mutationCount := 0
	for _, commit := range commits {
		mutationCount += len(commit.Mutations)
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(commits))), uint64(mutationCount))
	var previous keyspace.Version
	for index, commit := range commits {
		buffer = append(binary.AppendUvarint(buffer, commit.Version-previous), 0, 0, 0, 0)
		offset := len(buffer)
		if bundles != nil && bundles[index] != nil {
			buffer = append(buffer, bundles[index]...)
		} else {
			buffer = object.AppendBundle(buffer, commit.Mutations)
		}
		binary.LittleEndian.PutUint32(buffer[offset-4:], uint32(len(buffer)-offset))
		previous = commit.Version
	}
	return buffer
}

// sumDecodedBytes returns the memory of the result of DecodeCommits, without decoding or validating the bundles.
func sumDecodedBytes(encoded []byte) (byteCount int) {
	reader := codec.NewReader(encoded)
	commitCount := reader.ReadCount()
	reader.ReadCount()
	for range commitCount {
		reader.ReadUvarint()
		byteCount += object.GetDecodedBundleBytes(reader.ReadFixed(int(reader.ReadUint32())))
	}
	return byteCount
}

// DecodeCommits parses a value written by AppendCommits. The descriptors alias encoded.
func DecodeCommits(encoded []byte) ([]object.Commit, error) {
	reader := codec.NewReader(encoded)
	commits := make([]object.Commit, reader.ReadCount())
	mutations := make([]object.Mutation, 0, reader.ReadCount())
	var version keyspace.Version
	for index := range commits {
		version += reader.ReadUvarint()
		offset := len(mutations)
		var err error
		if mutations, err = object.DecodeBundle(mutations, reader.ReadFixed(int(reader.ReadUint32()))); err != nil {
			return nil, fmt.Errorf("commit %d: %w", version, err)
		}
		commits[index] = object.Commit{Version: version, Mutations: mutations[offset:len(mutations):len(mutations)]}
	}
	return commits, reader.Finish()
}
