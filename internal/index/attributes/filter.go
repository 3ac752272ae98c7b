package attributes

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const maxContentTypeCount = 32

// mediaRangeSyntax matches type/subtype and type/*, in lower case.
var mediaRangeSyntax = regexp.MustCompile("^[\\w!#$%&'+.^`|~-]+/(?:\\*|[\\w!#$%&'+.^`|~-]+)$")

// Result is the outcome of a Filter for one object.
type Result uint8

// The values of Result. Unverified needs a call of Filter.MatchDescriptor.
const (
	Mismatch Result = iota
	Match
	Unverified
)

// Filter is a validated quirev1.SearchFilter. It is immutable.
type Filter struct {
	minSize, maxSize              uint64
	startTimeMs, endTimeMs        uint64
	mediaTypes, mediaTypePrefixes []string
	// isTypeCodeAccepted is indexed by the codes of commonMediaTypes.
	isTypeCodeAccepted [math.MaxUint8 + 1]bool
	metadata           map[string]string
	signature          signature
}

// NewFilter returns nil if message has no condition.
func NewFilter(message *quirev1.SearchFilter) (*Filter, error) {
	if message.SizeVT() == 0 {
		return nil, nil
	}
	f := &Filter{minSize: message.MinSize, maxSize: math.MaxUint64, startTimeMs: message.ModifiedSinceMs, endTimeMs: math.MaxUint64}
	if message.MaxSize != nil {
		f.maxSize = *message.MaxSize
	}
	if message.ModifiedBeforeMs != nil {
		f.endTimeMs = *message.ModifiedBeforeMs
	}
	switch {
	case f.minSize > f.maxSize:
		return nil, errcode.New(errcode.InvalidArgument, "the filter's min_size %d is above its max_size %d", f.minSize, f.maxSize)
	case f.startTimeMs > f.endTimeMs:
		return nil, errcode.New(errcode.InvalidArgument, "the filter's modified_since_ms %d is after its modified_before_ms %d", f.startTimeMs, f.endTimeMs)
	}
	if err := f.setContentTypes(message.ContentTypes); err != nil {
		return nil, err
	}
	return f, f.setMetadata(message.Metadata)
}

func (f *Filter) setContentTypes(contentTypes []string) error {
	if len(contentTypes) > maxContentTypeCount {
		return errcode.New(errcode.TooLarge, "the filter has %d content types; the limit is %d", len(contentTypes), maxContentTypeCount)
	}
	for _, contentType := range contentTypes {
		mediaRange := strings.ToLower(strings.TrimSpace(contentType))
		if len(contentType) > keyspace.MaxContentTypeBytes || !mediaRangeSyntax.MatchString(mediaRange) {
			return errcode.New(errcode.InvalidArgument, "the filter has the content type %.80q; expected one without parameters, such as application/pdf or image/*", contentType)
		}
		if prefix, isWildcard := strings.CutSuffix(mediaRange, "*"); isWildcard {
			f.mediaTypePrefixes = append(f.mediaTypePrefixes, prefix)
		} else {
			f.mediaTypes = append(f.mediaTypes, mediaRange)
		}
	}
	for typeCode, mediaType := range commonMediaTypes {
		f.isTypeCodeAccepted[typeCode] = f.matchMediaType([]byte(mediaType))
	}
	return nil
}

func (f *Filter) setMetadata(metadata map[string]string) error {
	byteCount := 0
	for name, value := range metadata {
		if byteCount += len(name) + len(value); byteCount > keyspace.MaxMetadataBytes {
			return errcode.New(errcode.TooLarge, "the filter's metadata has more than %d bytes", keyspace.MaxMetadataBytes)
		}
		if name == "" || isReservedName([]byte(name)) {
			return errcode.New(errcode.InvalidArgument, "the filter has the metadata name %.80q; names that are empty or start with %q are not indexed", name, keyspace.S3MetadataPrefix)
		}
		if !utf8.ValidString(name) || !utf8.ValidString(value) {
			return errcode.New(errcode.InvalidArgument, "the filter's metadata %.80q is not valid UTF-8", name)
		}
		f.signature.addPair([]byte(name), []byte(value))
	}
	f.metadata = metadata
	return nil
}

// HasMetadata reports whether MatchObject can return Unverified. f may be nil.
func (f *Filter) HasMetadata() bool { return f != nil && len(f.metadata) > 0 }

// MatchObject evaluates f for an object whose attributes have the given encoding.
func (f *Filter) MatchObject(size, writeTimeMs uint64, encoded []byte) Result {
	if size < f.minSize || size > f.maxSize || writeTimeMs < f.startTimeMs || writeTimeMs >= f.endTimeMs {
		return Mismatch
	}
	reader := codec.NewReader(encoded)
	switch typeCode := reader.ReadUint8(); {
	case typeCode == 0 && !f.matchMediaType(reader.ReadBytes()), typeCode != 0 && !f.isTypeCodeAccepted[typeCode]:
		return Mismatch
	case len(f.metadata) == 0:
		return Match
	case len(reader.GetRemaining()) == 0:
		return Mismatch
	case reader.ReadUint8() == pairsMarker:
		if f.matchPairs(object.EncodedMetadata{PairCount: maxPairBytes, Data: reader.GetRemaining()}) {
			return Match
		}
	case f.signature.isSubsetOf(reader.GetRemaining()):
		return Unverified
	}
	return Mismatch
}

// MatchDescriptor decides for an object for which MatchObject has returned Unverified.
func (f *Filter) MatchDescriptor(encodedDescriptor []byte) (bool, error) {
	metadata, err := new(object.Descriptor).DecodeScalarFields(encodedDescriptor)
	return f.matchPairs(metadata), err
}

func (f *Filter) matchMediaType(mediaType []byte) bool {
	return len(f.mediaTypes)+len(f.mediaTypePrefixes) == 0 ||
		slices.ContainsFunc(f.mediaTypes, func(expected string) bool { return string(mediaType) == expected }) ||
		slices.ContainsFunc(f.mediaTypePrefixes, func(prefix string) bool { return string(mediaType[:min(len(prefix), len(mediaType))]) == prefix })
}

func (f *Filter) matchPairs(metadata object.EncodedMetadata) bool {
	matchCount := 0
	for name, value := range metadata.VisitPairs {
		if expected, isRequired := f.metadata[string(name)]; isRequired && expected == string(value) {
			matchCount++
		}
	}
	return matchCount == len(f.metadata)
}
