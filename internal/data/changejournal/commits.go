package changejournal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// mutationOverheadBytes is the size of an object.Mutation.
const mutationOverheadBytes = 40

// timedCommitsPrefix starts a list of commits that have times. An empty list, and one of release 0.4.0 or earlier, starts
// with its counts of commits and of mutations, which never have these values.
const timedCommitsPrefix = "\x00\x01"

// GetCommitBytes returns the size by which commit counts toward a byte limit.
func GetCommitBytes(commit object.Commit) int {
	byteCount := len(commit.Fields) + len(commit.Mutations)*mutationOverheadBytes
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
	if len(commits) > 0 {
		buffer = append(buffer, timedCommitsPrefix...)
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(commits))), uint64(mutationCount))
	var previous object.Commit
	for index, commit := range commits {
		buffer = binary.AppendUvarint(buffer, commit.Version-previous.Version)
		buffer = append(binary.AppendUvarint(buffer, commit.TimeMs-previous.TimeMs), 0, 0, 0, 0)
		offset := len(buffer)
		if bundles != nil && bundles[index] != nil {
			buffer = append(buffer, bundles[index]...)
		} else {
			buffer = object.AppendBundle(buffer, commit.Mutations, commit.Fields)
		}
		binary.LittleEndian.PutUint32(buffer[offset-4:], uint32(len(buffer)-offset))
		previous = commit
	}
	return buffer
}

// sumDecodedBytes returns the memory of the result of DecodeCommits, without decoding or validating the bundles.
func sumDecodedBytes(encoded []byte) (byteCount int) {
	encoded, hasTimes := bytes.CutPrefix(encoded, []byte(timedCommitsPrefix))
	reader := codec.NewReader(encoded)
	commitCount := reader.ReadCount()
	reader.ReadCount()
	for range commitCount {
		if reader.ReadUvarint(); hasTimes {
			reader.ReadUvarint()
		}
		byteCount += object.GetDecodedBundleBytes(reader.ReadFixed(int(reader.ReadUint32())))
	}
	return byteCount
}

// DecodeCommits parses a value written by AppendCommits. The descriptors and fields alias encoded.
func DecodeCommits(encoded []byte) ([]object.Commit, error) {
	encoded, hasTimes := bytes.CutPrefix(encoded, []byte(timedCommitsPrefix))
	reader := codec.NewReader(encoded)
	commits := make([]object.Commit, reader.ReadCount())
	mutations := make([]object.Mutation, 0, reader.ReadCount())
	var commit object.Commit
	for index := range commits {
		if commit.Version += reader.ReadUvarint(); hasTimes {
			commit.TimeMs += reader.ReadUvarint()
		}
		offset := len(mutations)
		var err error
		if mutations, commit.Fields, err = object.DecodeBundle(mutations, reader.ReadFixed(int(reader.ReadUint32()))); err != nil {
			return nil, fmt.Errorf("commit %d: %w", commit.Version, err)
		}
		commit.Mutations = mutations[offset:len(mutations):len(mutations)]
		commits[index] = commit
	}
	return commits, reader.Finish()
}
