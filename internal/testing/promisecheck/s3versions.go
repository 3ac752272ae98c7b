//go:build linux

package main

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
)

const versionedBucket = "/versioned"

// S3Version is one version of an S3 key. ETag is empty for a delete marker, and ID for a write without a response.
type S3Version struct{ ID, ETag string }

func (g *s3Gateways) enableVersioning() {
	requireSuccess(g.sendWithRetries("PUT", versionedBucket, "", nil).getError())
	requireSuccess(g.sendWithRetries("PUT", versionedBucket, "versioning=", []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")).getError())
}

// runVersionedCall writes or deletes a version of a key that has no other writer, lists its versions, and reads one.
func (g *s3Gateways) runVersionedCall(owner *worker, writerIndex int) {
	name := fmt.Sprintf("key%d", writerIndex)
	path := versionedBucket + "/" + name
	record := &Record{Kind: kindS3Version, Key: path, Start: g.recorder.getTime()}
	var response s3Response
	switch choice := owner.random.IntN(10); {
	case choice < len(owner.s3Versions) && choice < 7:
		// Half of these delete the current version, so that an older one becomes current again.
		erased := owner.s3Versions[owner.random.IntN(2)*owner.random.IntN(len(owner.s3Versions))]
		record.Label, record.S3Versions, response = "delete_version", []S3Version{erased}, g.sendRequest("DELETE", path, "versionId="+erased.ID, nil)
	case choice == 9:
		response = g.sendRequest("DELETE", path, "", nil)
		record.Label, record.S3Versions = "delete", []S3Version{{ID: response.header.Get("X-Amz-Version-Id")}}
	default:
		body, _ := owner.createBinaryBody(pickElement(owner.random, []int{30, 3000, 300_000}))
		response = g.sendRequest("PUT", path, "", body)
		record.Label, record.S3Versions = "put", []S3Version{{response.header.Get("X-Amz-Version-Id"), fmt.Sprintf("%x", md5.Sum(body))}}
	}
	record.Status, record.Code, record.Message = response.status, response.code, extractElement(response.body, "Message")
	g.recorder.addRecord(record)

	list := &Record{Kind: kindS3Version, Label: "list", Key: path, Start: g.recorder.getTime()}
	if response = g.sendWithRetries("GET", versionedBucket, "prefix="+name+"&versions=", nil); response.status != statusOK {
		g.recorder.addViolation("unreadable", "ListObjectVersions of %s: %v", path, response.getError())
		return
	}
	var document struct {
		Elements []struct {
			XMLName   xml.Name
			VersionID string `xml:"VersionId"`
			ETag      string
		} `xml:",any"`
	}
	requireSuccess(xml.Unmarshal(response.body, &document))
	for _, element := range document.Elements {
		if element.XMLName.Local == "Version" || element.XMLName.Local == "DeleteMarker" {
			list.S3Versions = append(list.S3Versions, S3Version{element.VersionID, strings.Trim(element.ETag, `"`)})
		}
	}
	list.Status, owner.s3Versions = statusOK, list.S3Versions
	g.recorder.addRecord(list)

	read, query := &Record{Kind: kindS3Version, Label: "get", Key: path, Start: g.recorder.getTime(), Status: statusOK}, ""
	if len(list.S3Versions) > 0 && owner.random.IntN(2) == 0 {
		read.ID = pickElement(owner.random, list.S3Versions).ID
		query = "versionId=" + read.ID
	}
	switch response = g.sendWithRetries("GET", path, query, nil); response.code {
	case "":
		read.S3Versions = []S3Version{{response.header.Get("X-Amz-Version-Id"), fmt.Sprintf("%x", md5.Sum(response.body))}}
	case "NoSuchKey", "NoSuchVersion", "MethodNotAllowed":
	default:
		g.recorder.addViolation("unreadable", "GET %s?%s: %v", path, query, response.getError())
		return
	}
	g.recorder.addRecord(read)
}

func applyS3Write(versions []S3Version, write *Record) []S3Version {
	if write.Label == "delete_version" {
		return slices.DeleteFunc(slices.Clone(versions), func(version S3Version) bool { return version.ID == write.S3Versions[0].ID })
	}
	return slices.Concat(write.S3Versions, versions)
}

// matchesS3Read reports whether read, a listing or a get, is the answer for versions, which are newest first.
func matchesS3Read(versions []S3Version, read *Record) bool {
	if read.Label == "get" {
		index := slices.IndexFunc(versions, func(version S3Version) bool { return read.ID == "" || version.ID == read.ID })
		if index < 0 || versions[index].ETag == "" {
			return len(read.S3Versions) == 0
		}
		versions = versions[index : index+1]
	}
	return slices.EqualFunc(versions, read.S3Versions, func(expected, received S3Version) bool {
		return expected.ETag == received.ETag && (expected.ID == "" || expected.ID == received.ID)
	})
}

// s3KeyState is the model of one key of versionedBucket.
type s3KeyState struct {
	// versions is the state at the latest read, and acknowledged has the successful writes since.
	versions              []S3Version
	acknowledged, pending []*Record
}

func (s *s3KeyState) applyWrites(writes []*Record) []S3Version {
	versions := s.versions
	for _, write := range writes {
		versions = applyS3Write(versions, write)
	}
	return versions
}

// explainRead returns the state that read has observed, or else the expected one. At most one pending write may have taken
// effect since the previous read, and it follows each write that had ended before its start.
func (s *s3KeyState) explainRead(read *Record) (versions []S3Version, isExplained bool) {
	expected := s.applyWrites(s.acknowledged)
	if matchesS3Read(expected, read) {
		return expected, true
	}
	for index, write := range slices.Backward(s.pending) {
		for position := len(s.acknowledged); position >= 0; position-- {
			if versions = s.applyWrites(slices.Insert(slices.Clone(s.acknowledged), position, write)); matchesS3Read(versions, read) {
				s.pending = slices.Delete(s.pending, index, index+1)
				return versions, true
			} else if position > 0 && s.acknowledged[position-1].End <= write.Start {
				break
			}
		}
	}
	return expected, false
}

// checkS3Versions replays each key. A write with an unknown result may take effect later, but only once.
func (c *checker) checkS3Versions(records []*Record) {
	states := map[string]*s3KeyState{}
	for _, record := range records {
		if record.Kind != kindS3Version {
			continue
		} else if states[record.Key] == nil {
			states[record.Key] = &s3KeyState{}
		}
		switch state, isRead := states[record.Key], record.Label == "list" || record.Label == "get"; {
		case record.Status == statusRefused && record.Code != "ServiceUnavailable" && record.Code != "SlowDown":
			c.addViolation("unexpected_error", record, "%s %v: %s %s", record.Key, record.S3Versions, record.Code, record.Message)
		case record.Status == statusUnknown:
			state.pending = append(state.pending, record)
		case !isRead && record.Status == statusOK:
			state.acknowledged = append(state.acknowledged, record)
		case isRead:
			c.countEvaluation("s3_versions")
			versions, isExplained := state.explainRead(record)
			if !isExplained {
				c.addViolation("s3_versions", record, "%s\n      received %v\n      expected %v", record.Key, record.S3Versions, versions)
			}
			if state.versions, state.acknowledged = versions, nil; record.Label == "list" {
				state.versions = record.S3Versions
			}
		}
	}
}
