package s3gateway

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3api/utils"

	"github.com/palisade-docs/quire"
)

// listedObjectBytes is the usual size of an object's element, without its key.
const listedObjectBytes = 240

const ownerElement = "<Owner><ID>" + ownerID + "</ID></Owner>"

func (r *request) listObjectsV1() error {
	query, err := r.parseListQuery(utils.LimiterTypeMaxKeys, "marker")
	if err != nil {
		return err
	}
	return r.sendListing(query, "", func(writer *listWriter, result *listResult) {
		writer.writeKey("Marker", query.marker)
		if result.isTruncated {
			writer.writeKey("NextMarker", result.lastKey)
		}
	})
}

func (r *request) listObjectsV2() error {
	query, err := r.parseListQuery(utils.LimiterTypeMaxKeys, "start-after")
	if err != nil {
		return err
	}
	if listType := r.getQuery("list-type"); listType != "2" {
		return newInvalidArgumentError("The list-type is %q; the only one is 2.", listType)
	}
	objectSuffix := ""
	if includesOwner, err := strconv.ParseBool(cmp.Or(r.getQuery("fetch-owner"), "false")); err != nil {
		return newInvalidArgumentError("The fetch-owner is %q; expected true or false.", r.getQuery("fetch-owner"))
	} else if includesOwner {
		objectSuffix = ownerElement
	}
	startAfter, token := query.marker, r.getQuery("continuation-token")
	if token != "" {
		marker, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return newInvalidArgumentError("The continuation token %q was not returned by a listing.", token)
		}
		query.marker = string(marker)
	}
	return r.sendListing(query, objectSuffix, func(writer *listWriter, result *listResult) {
		writer.writeText("KeyCount", strconv.Itoa(result.countItems()))
		if startAfter != "" {
			writer.writeKey("StartAfter", startAfter)
		}
		if token != "" {
			writer.writeText("ContinuationToken", token)
		}
		if result.isTruncated {
			writer.writeText("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(result.lastKey)))
		}
	})
}

// sendListing answers with a listing of objects. The element of each ends with objectSuffix, and writePaging
// adds the elements that differ between the listing versions.
func (r *request) sendListing(query listQuery, objectSuffix string, writePaging func(*listWriter, *listResult)) error {
	const rootName = "ListBucketResult"
	result, err := r.listKeys(query)
	if err != nil {
		return err
	}
	r.recordOpenDates(r.getBucketPrefix(), result.objects...)
	writer := &listWriter{isURLEncoded: query.isURLEncoded}
	writer.buffer = make([]byte, 0, (result.countItems()+2)*(listedObjectBytes+len(objectSuffix)+len(result.lastKey)))
	writer.writeStart(rootName, &query, result.isTruncated)
	writer.writeText("Name", r.bucket)
	writer.writeText("MaxKeys", strconv.Itoa(query.limit))
	writePaging(writer, result)
	for _, info := range result.objects {
		writer.writeObject(info, objectSuffix)
	}
	for _, prefix := range result.commonPrefixes {
		writer.writeCommonPrefix(prefix)
	}
	r.sendListWriter(writer, rootName)
	return nil
}

// sendListWriter ends the rootName element, and answers with the document.
func (r *request) sendListWriter(writer *listWriter, rootName string) {
	writer.writeMarkup("</", rootName, ">")
	r.sendDocument(writer.buffer)
}

// listWriter encodes a listing. encoding/xml would replace the control characters of a key, and its
// reflection would cost more than the listing itself.
type listWriter struct {
	buffer       []byte
	isURLEncoded bool
}

func (w *listWriter) writeMarkup(fragments ...string) {
	for _, fragment := range fragments {
		w.buffer = append(w.buffer, fragment...)
	}
}

func (w *listWriter) writeText(name, text string) {
	w.writeMarkup("<", name, ">")
	copiedBytes := 0
	for index, character := range []byte(text) {
		if character < ' ' || character == '<' || character == '>' || character == '&' {
			w.buffer = fmt.Appendf(append(w.buffer, text[copiedBytes:index]...), "&#x%X;", character)
			copiedBytes = index + 1
		}
	}
	w.writeMarkup(text[copiedBytes:], "</", name, ">")
}

func (w *listWriter) writeKey(name, key string) {
	if w.isURLEncoded {
		key = escapeURLText(key)
	}
	w.writeText(name, key)
}

// writeStart opens the rootName element, and writes the elements that every listing has.
func (w *listWriter) writeStart(rootName string, query *listQuery, isTruncated bool) {
	w.writeMarkup(xml.Header, "<", rootName, ` xmlns="`+xmlNamespace+`">`)
	w.writeKey("Prefix", query.prefix)
	if query.delimiter != "" {
		w.writeKey("Delimiter", query.delimiter)
	}
	if query.isURLEncoded {
		w.writeText("EncodingType", "url")
	}
	w.writeText("IsTruncated", strconv.FormatBool(isTruncated))
}

func (w *listWriter) writeCommonPrefix(prefix string) {
	w.writeMarkup("<CommonPrefixes>")
	w.writeKey("Prefix", prefix)
	w.writeMarkup("</CommonPrefixes>")
}

func (w *listWriter) writeObject(info *quire.ObjectInfo, suffix string) {
	w.writeMarkup("<Contents>")
	w.writeKey("Key", info.Key)
	w.writeMarkup("<LastModified>")
	w.buffer = appendListedTime(w.buffer, info)
	w.writeMarkup(`</LastModified><ETag>"`, getDigests(info).etag, `"</ETag><Size>`)
	w.buffer = strconv.AppendInt(w.buffer, info.Size, 10)
	w.writeMarkup("</Size><StorageClass>"+storageClass+"</StorageClass>", suffix, "</Contents>")
}

var urlTextReplacer = strings.NewReplacer("%2F", "/", "+", "%20")

// escapeURLText gives the same text whether a client decodes it as a path or as a query.
func escapeURLText(text string) string { return urlTextReplacer.Replace(url.QueryEscape(text)) }
