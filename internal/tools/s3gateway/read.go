package s3gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/palisade-docs/quire"
)

// byteRange is the part of a body that a response carries.
type byteRange struct {
	offset, length int64
	// isPartial makes the status 206.
	isPartial bool
}

// selectRange evaluates the conditions and the range of a get or a head.
func (r *request) selectRange(info *quire.ObjectInfo) (selected byteRange, err error) {
	etag := getDigests(info).quoteETag()
	r.setHeader("ETag", etag)
	stated := *info
	r.recordOpenDates("", &stated)
	r.setHeader("Last-Modified", getLastModified(&stated).Format(http.TimeFormat))
	if err := r.evaluateConditions(r.parseConditions(""), info); err != nil {
		return byteRange{}, err
	}
	header := r.getHeader("Range")
	if r.hasQuery("partNumber") {
		// A completed upload keeps no part boundaries, so every object has one part.
		switch partNumber, err := r.parsePartNumber(); {
		case err != nil:
			return byteRange{}, err
		case header != "":
			return byteRange{}, s3err.GetAPIError(s3err.ErrRangeAndPartNumber)
		case partNumber > 1:
			return byteRange{}, s3err.GetInvalidPartNumberRangeErr(1, int32(partNumber))
		}
		return byteRange{length: info.Size, isPartial: info.Size > 0}, nil
	}
	if validator := r.getHeader("If-Range"); validator != "" && validator != etag {
		if isCurrent, err := r.matchesDate(info, parseHTTPTime(validator)); err != nil {
			return byteRange{}, err
		} else if !isCurrent {
			header = ""
		}
	}
	if selected.offset, selected.length, selected.isPartial, err = backend.ParseObjectRange(info.Size, header); err != nil {
		r.setHeader("Content-Range", fmt.Sprintf("bytes */%d", info.Size))
	}
	return selected, err
}

func (r *request) setObjectHeaders(info *quire.ObjectInfo, selected byteRange) {
	r.setAttributeHeaders(info)
	r.setHeader("Accept-Ranges", "bytes")
	if selected.isPartial {
		r.response.status = http.StatusPartialContent
		r.setHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, info.Size))
	}
	if selected.length == info.Size && r.getHeader("X-Amz-Checksum-Mode") != "" {
		r.setChecksumHeaders(getDigestsWithChecksum(info))
	}
}

func (r *request) headObject() error {
	if r.getObjectKey()+"/" == r.tokenPrefix {
		// rclone asks whether its root directory is an object, and stops if that is forbidden.
		return s3err.GetAPIError(s3err.ErrNoSuchKey)
	}
	info, err := newReadSource(r).statObject()
	if err != nil {
		return err
	}
	selected, err := r.selectRange(&info)
	if err != nil {
		return err
	}
	r.setObjectHeaders(&info, selected)
	r.setHeader("Content-Length", strconv.FormatInt(selected.length, 10))
	return nil
}

func (r *request) getObject() error {
	var (
		body     *quire.BodyReader
		selected byteRange
	)
	if err := newReadSource(r).runRead(func() (err error) {
		body, selected, err = r.openObject()
		// The object may grow during the wait, but its reservation only up to streamBufferBytes.
		for errors.Is(err, errBuffersUnavailable) {
			if err = r.resources.reserveBuffers(r.ctx, getBufferBytes(selected.length)); err == nil {
				body, selected, err = r.openObject()
			}
		}
		return err
	}); err != nil {
		return err
	}
	r.setObjectHeaders(&body.Info, selected)
	r.sendStream(body, selected.length)
	return nil
}

var errBuffersUnavailable = errors.New("the buffers for the body are not available without waiting")

// openObject reads the description and the body at one snapshot. Without a range, a small object
// takes one round trip.
func (r *request) openObject() (body *quire.BodyReader, selected byteRange, err error) {
	source := newReadSource(r)
	version, err := source.findReadVersion()
	if err != nil {
		return nil, selected, err
	}
	selectAndReserve := func(info *quire.ObjectInfo) (err error) {
		if err := source.setVersionHeader(info); err != nil {
			return err
		}
		if selected, err = r.selectRange(info); err == nil && !r.resources.tryReserveBuffers(getBufferBytes(selected.length)) {
			return errBuffersUnavailable
		}
		return err
	}
	if r.getHeader("Range") == "" && version == nil {
		if body, err = r.client.Open(r.ctx, r.getObjectKey()); err == nil {
			if err = selectAndReserve(&body.Info); err != nil {
				_ = body.Close()
			}
		}
		return body, selected, err
	}
	ctx, tx := source.beginRead(version)
	defer tx.Rollback()
	info, err := tx.Stat(ctx, r.getObjectKey())
	if err == nil {
		err = selectAndReserve(&info)
	}
	if err == nil {
		body, err = tx.OpenRange(ctx, info.Key, selected.offset, selected.length)
	}
	return body, selected, err
}

// getObjectTagging states that an object has no tags. The AWS CLI asks before a multipart copy.
func (r *request) getObjectTagging() error {
	if _, err := newReadSource(r).statObject(); err != nil {
		return err
	}
	return r.sendXML(s3response.Tagging{})
}
