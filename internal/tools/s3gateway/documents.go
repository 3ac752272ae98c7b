package s3gateway

import (
	"encoding/xml"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/palisade-docs/quire"
)

// These XML documents differ from versitygw's, which have a field for each checksum algorithm.

const (
	xmlNamespace  = "http://s3.amazonaws.com/doc/2006-03-01/"
	xmlTimeLayout = "2006-01-02T15:04:05.000Z"
	storageClass  = "STANDARD"
)

// element is an XML element with a variable name, such as ChecksumCRC32.
type element struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// digestElements is the XML form of digests.
type digestElements struct {
	ETag     string
	Checksum *element
}

// writeResult is the result of a copy, a part copy or a completion.
type writeResult struct {
	XMLName      xml.Name
	Location     string `xml:",omitempty"`
	Bucket       string `xml:",omitempty"`
	Key          string `xml:",omitempty"`
	LastModified string `xml:",omitempty"`
	digestElements
	ChecksumType types.ChecksumType `xml:",omitempty"`
}

type createUploadResult struct {
	XMLName     xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ InitiateMultipartUploadResult"`
	Bucket, Key string   `xml:",omitempty"`
	UploadID    string   `xml:"UploadId"`
}

type listedPart struct {
	PartNumber   int
	LastModified string
	Size         int64
	digestElements
}

type listPartsResult struct {
	XMLName              xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListPartsResult"`
	Bucket, Key          string   `xml:",omitempty"`
	UploadID             string   `xml:"UploadId"`
	StorageClass         string
	ChecksumAlgorithm    types.ChecksumAlgorithm `xml:",omitempty"`
	ChecksumType         types.ChecksumType      `xml:",omitempty"`
	PartNumberMarker     int
	NextPartNumberMarker int
	MaxParts             int
	IsTruncated          bool
	Parts                []listedPart `xml:"Part"`
}

// completedPart is a part that a completion names.
type completedPart struct {
	PartNumber int
	ETag       string
	Checksums  []element `xml:",any"`
}

// deletedObject is an object in the request or the result of a batch delete.
type deletedObject struct {
	Key       string
	VersionID string `xml:"VersionId,omitempty"`
	// DeleteMarker is set if the delete has created or deleted the delete marker with MarkerVersionID.
	DeleteMarker    bool   `xml:",omitempty"`
	MarkerVersionID string `xml:"DeleteMarkerVersionId,omitempty"`
	// current, which is nil for an absent key, and failure belong to one attempt.
	current *quire.ObjectInfo
	failure error
	// Size and LastModifiedTime are conditions of a request.
	Size, LastModifiedTime string `xml:"-"`
	// conditions holds the element ETag, or the headers of a single delete.
	conditions conditions
	// Code and Message describe an error.
	Code    string `xml:",omitempty"`
	Message string `xml:",omitempty"`
}

type deleteResult struct {
	XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ DeleteResult"`
	Deleted []deletedObject
	Error   []deletedObject
}

func (d digests) buildElements() digestElements {
	elements := digestElements{ETag: d.quoteETag()}
	if d.algorithm != "" {
		elements.Checksum = &element{XMLName: xml.Name{Local: "Checksum" + string(d.algorithm)}, Value: d.checksum}
	}
	return elements
}

func newWriteResult(name string, d digests) *writeResult {
	return &writeResult{XMLName: xml.Name{Space: xmlNamespace, Local: name}, digestElements: d.buildElements()}
}

// omitUnlessXMLText returns "" for a name with a character that XML 1.0 lacks. encoding/xml would
// replace that character, and so state another name.
func omitUnlessXMLText(name string) string {
	if strings.ContainsFunc(name, func(character rune) bool {
		return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xFFFE || character == 0xFFFF
	}) {
		return ""
	}
	return name
}

// truncateTime returns a time at the precision of the Last-Modified header. Listings use it too, so
// that both state the same time.
func truncateTime(instant time.Time) time.Time { return instant.UTC().Truncate(time.Second) }

func formatXMLTime(instant time.Time) string { return truncateTime(instant).Format(xmlTimeLayout) }
