package publicapi

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	"github.com/palisade-docs/quire/internal/rpc/slowlink"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// scriptDestinations are the values of Sec-Fetch-Dest with which a browser executes a response.
var scriptDestinations = []string{"script", "worker", "sharedworker", "serviceworker", "audioworklet", "paintworklet", "xslt"}

// getObject serves GET and HEAD.
func (o *objectServer) getObject(writer http.ResponseWriter, request *http.Request, key string, query url.Values) error {
	if destination := request.Header.Get("Sec-Fetch-Dest"); slices.Contains(scriptDestinations, destination) {
		// The response headers do not stop a page of the node's own origin from running an object.
		return errcode.New(errcode.PermissionDenied, "a browser may not load an object as a %.40s", destination)
	}
	expected, err := parseConditions(request.Header)
	if err != nil {
		return err
	}
	rangeHeader, isGet := request.Header.Get("Range"), request.Method == http.MethodGet
	read := &quirev1.ReadRequest{ReadOnly: true, Gets: []*quirev1.Get{{Key: key, WithBody: isGet && rangeHeader == "" && expected.ifNoneMatch == nil}}}
	if read.Snapshot, err = o.resolveSnapshotParameter(request.Context(), key, query); err != nil {
		return err
	}
	response, err := o.read(request.Context(), read)
	if err != nil {
		return err
	}
	object, header := response.Gets[0].Object, writer.Header()
	header.Set(snapshotHeader, strconv.FormatUint(response.Snapshot, 10))
	if object == nil {
		return errcode.New(errcode.NotFound, "key %q does not exist at version %d", key, response.Snapshot)
	}
	// A response that needs neither the ETag nor the whole body omits the ETag if the first chunk is unavailable.
	isETagOptional := !expected.hasETag() && request.Header.Get("If-Range") == "" && (!isGet || rangeHeader != "")
	resolved, err := o.resolveDeclaredType(request.Context(), response, isETagOptional)
	if err == nil {
		object = resolved
	} else if !isETagOptional {
		return err
	}
	if err := expected.checkIfMatch(key, object); err != nil {
		return err
	}
	if matchesAnyTag(object, expected.ifNoneMatch, true) {
		describeObject(header, object)
		writer.WriteHeader(http.StatusNotModified)
		return nil
	}
	if !isGet || !matchesIfRange(request.Header.Get("If-Range"), object) {
		rangeHeader = ""
	}
	selected, isPartial, err := parseRange(rangeHeader, object.Size)
	if err != nil {
		header.Set("Content-Range", fmt.Sprintf("bytes */%d", object.Size))
		return err
	}
	slowlink.LimitUnsentBytes(latewrite.GetConnection(request.Context()))
	body := &bodyWriter{writer: writer, object: object, selected: selected, isPartial: isPartial, omitsETag: resolved == nil}
	if attached := response.Gets[0].Body; !isGet || !isPartial && uint64(len(attached)) == object.Size {
		err = body.writeData(attached)
	} else {
		err = o.streamBody(request.Context(), body, response, read.Snapshot == 0)
	}
	if err != nil && body.hasHeader {
		// Breaking the connection is the only way left to report that the body is incomplete.
		panic(http.ErrAbortHandler)
	}
	return err
}

// describeObject also keeps a browser from rendering the body or running it as a script.
func describeObject(header http.Header, object *quirev1.ObjectInfo) {
	header.Set("Etag", formatETag(object))
	header.Set(sha256Header, hex.EncodeToString(object.Sha256))
	header.Set(versionHeader, strconv.FormatUint(object.Version, 10))
	header.Set("Content-Type", contenttype.EncodeHeaderValue(object.ContentType))
	header.Set("Accept-Ranges", "bytes")
	header.Set("Cache-Control", "private, no-cache")
	header.Set("Content-Disposition", "attachment")
	header.Set("Content-Security-Policy", "sandbox; default-src 'none'; frame-ancestors 'none'")
	if len(object.Metadata) > 0 {
		header.Set(metadataHeader, encodeMetadata(object.Metadata))
	}
}

// encodeMetadata returns a query string, sorted by name.
func encodeMetadata(metadata map[string]string) string {
	values := url.Values{}
	for name, value := range metadata {
		values.Set(name, value)
	}
	return values.Encode()
}

// bodyWriter sends the header with the first data, so that an earlier failure gets its own status.
type bodyWriter struct {
	writer    http.ResponseWriter
	object    *quirev1.ObjectInfo
	selected  byteRange
	isPartial bool
	omitsETag bool
	hasHeader bool
}

func (w *bodyWriter) writeData(data []byte) error {
	if !w.hasHeader {
		w.hasHeader = true
		header, status := w.writer.Header(), http.StatusOK
		if describeObject(header, w.object); w.omitsETag {
			header.Del("Etag")
		}
		header.Set("Content-Length", strconv.FormatUint(w.selected.end-w.selected.start, 10))
		if w.isPartial {
			header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", w.selected.start, w.selected.end-1, w.object.Size))
			status = http.StatusPartialContent
		}
		w.writer.WriteHeader(status)
	}
	_, err := w.writer.Write(data)
	return err
}

// streamBody writes the selected range while it fetches the next chunks.
func (o *objectServer) streamBody(ctx context.Context, body *bodyWriter, read *quirev1.ReadResponse, isFresh bool) error {
	snapshot, historySnapshot := read.Snapshot, cmp.Or(read.HistorySnapshot, read.Snapshot)
	chunks := &chunkPrefetcher{server: o, object: body.object, snapshot: snapshot, historySnapshot: historySnapshot, readTicket: read.ReadTicket, unfetched: body.selected}
	// A snapshot of unknown age may expire between two fetches.
	isUrgent := !isFresh && uint64(chunks.getNextLength()) < body.selected.end-body.selected.start
	releasePin, err := o.holdPin(ctx, body.object.Key, snapshot, historySnapshot, isUrgent)
	if err != nil {
		return err
	}
	defer releasePin()
	ctx, cancel := context.WithCancel(ctx)
	defer chunks.releaseChunks(cancel)
	return chunks.writeChunks(ctx, body)
}
