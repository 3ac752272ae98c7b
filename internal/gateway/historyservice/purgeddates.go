package historyservice

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/daterecord"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxDateScanCount is the number of pages of date records that a purge holds at a time.
const maxDateScanCount = 4

// replaceDateRecords removes the names and digests of the purged objects under prefix from the S3 date records. Their keys
// are hashes, so it lists all. An S3 gateway of release 0.6.0 would ignore the daterecord.PurgedDates.
func (s *Service) replaceDateRecords(ctx context.Context, prefix string) error {
	if topology.GetClusterVersion(s.view.GetState().Map.ClusterMap) < release.ClusterVersion7 {
		return nil
	}
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(maxDateScanCount)
	for _, digit := range "0123456789abcdef" {
		scans.Go(func() error { return s.replaceListedRecords(ctx, prefix, daterecord.Prefix+string(digit)) })
	}
	return scans.Wait()
}

// replaceListedRecords is replaceDateRecords for the hidden keys under listedPrefix.
func (s *Service) replaceListedRecords(ctx context.Context, prefix, listedPrefix string) error {
	var records []daterecord.Record
	for list := (&quirev1.List{Prefix: listedPrefix, Recursive: true, Limit: maxPageItemCount}); ; {
		listing, err := s.gateway.Read(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{list}})
		if err != nil {
			return err
		}
		for _, entry := range listing.Lists[0].Entries {
			if record := daterecord.ParseRecord(entry.Metadata); strings.HasPrefix(record.Key, prefix) && validateKey(record.Key) == nil {
				records = append(records, record)
			}
		}
		// Each commit leaves its own daterecord.PurgedDates, so the records of several pages share one.
		list.Start = listing.Lists[0].NextStart
		for len(records) >= maxPageItemCount || len(records) > 0 && len(list.Start) == 0 {
			count := min(len(records), maxPageItemCount)
			if err := s.commitDateRecords(ctx, prefix, records[:count]); err != nil {
				return err
			}
			records = records[count:]
		}
		if len(list.Start) == 0 {
			return nil
		}
	}
}

// commitDateRecords depends on no object, since the replacement of a record covers every later write.
func (s *Service) commitDateRecords(ctx context.Context, prefix string, records []daterecord.Record) error {
	read, request := &quirev1.ReadRequest{}, &quirev1.CommitRequest{}
	for _, record := range records {
		read.Gets = append(read.Gets, &quirev1.Get{Key: record.Key})
	}
	response, err := s.gateway.Read(ctx, read)
	if err != nil {
		return err
	}
	lastSeconds := map[keyspace.DatePeriod]int64{}
	for index, record := range records {
		if current := response.Gets[index].Object; current == nil {
			period := keyspace.GetDatePeriod(time.Unix(record.Second, 0))
			lastSeconds[period], request.Writes = max(lastSeconds[period], record.Second), append(request.Writes, newDelete(record.FormatKey()))
		} else if record.Identity != "" && record.Identity != daterecord.FormatIdentity(int64(current.ChangeTimeMs), current.Sha256) {
			record.Identity = ""
			request.Writes = append(request.Writes, newPut(record.FormatKey(), record.FormatMetadata()))
		}
	}
	for _, lastSecond := range lastSeconds {
		dates := daterecord.NewPurgedDates(prefix, response.Snapshot, lastSecond)
		request.Writes = append(request.Writes, newPut(dates.FormatKey(), dates.FormatMetadata()))
	}
	if len(request.Writes) == 0 {
		return nil
	}
	request.Writes = append(request.Writes, newDelete(daterecord.ReplacementKey))
	if response, err := s.gateway.Commit(ctx, request); err != nil {
		return err
	} else if !response.Outcome.Committed {
		return errcode.New(errcode.PreconditionFailed, "the replacement of date records was aborted: %s", response.Outcome.Reason)
	}
	return nil
}
