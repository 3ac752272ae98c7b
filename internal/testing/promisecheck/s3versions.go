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

// checkS3Versions replays each key. A write with an unknown result may take effect later, but only once.
func (c *checker) checkS3Versions(records []*Record) {
	versionsByKey, pendingByKey := map[string][]S3Version{}, map[string][]*Record{}
	for _, record := range records {
		versions, pending := versionsByKey[record.Key], pendingByKey[record.Key]
		switch isRead := record.Label == "list" || record.Label == "get"; {
		case record.Kind != kindS3Version:
		case record.Status == statusRefused && record.Code != "ServiceUnavailable" && record.Code != "SlowDown":
			c.addViolation("unexpected_error", record, "%s %v: %s %s", record.Key, record.S3Versions, record.Code, record.Message)
		case record.Status == statusUnknown:
			pendingByKey[record.Key] = append(pending, record)
		case !isRead && record.Status == statusOK:
			versionsByKey[record.Key] = applyS3Write(versions, record)
		case isRead:
			if c.countEvaluation("s3_versions"); !matchesS3Read(versions, record) {
				index := len(pending) - 1
				for index >= 0 && !matchesS3Read(applyS3Write(versions, pending[index]), record) {
					index--
				}
				if index < 0 {
					c.addViolation("s3_versions", record, "%s\n      received %v\n      expected %v", record.Key, record.S3Versions, versions)
				} else {
					versionsByKey[record.Key], pendingByKey[record.Key] = applyS3Write(versions, pending[index]), slices.Delete(pending, index, index+1)
				}
			}
			if record.Label == "list" {
				versionsByKey[record.Key] = record.S3Versions
			}
		}
	}
}
