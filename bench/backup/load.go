package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// A commit has up to batchBytes of small bodies, or one larger body.
	batchBytes    = 200_000
	writersPerMix = 8
)

func parseSizes(mix string) (sizes []int64, err error) {
	for field := range strings.SplitSeq(mix, ",") {
		size, err := strconv.ParseInt(field, 10, 64)
		if err != nil || size <= 0 {
			return nil, fmt.Errorf("the mix has %q, expected a positive number of bytes", field)
		}
		sizes = append(sizes, size)
	}
	return sizes, nil
}

// writeObjects puts about totalBytes of random bodies, evenly over duration if that is positive. It returns their exact size.
func writeObjects(ctx context.Context, client *quire.Client, prefix string, sizes []int64, totalBytes int64, duration time.Duration) (writtenBytes int64, err error) {
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for _, size := range sizes {
		batchLength := max(1, batchBytes/size)
		batchCount := totalBytes / int64(len(sizes)) / size / batchLength
		writtenBytes += batchCount * batchLength * size
		for writer := range int64(writersPerMix) {
			group.Go(func() error {
				for batch := writer; batch < batchCount; batch += writersPerMix {
					lifetime.Sleep(ctx, time.Until(startTime.Add(duration/time.Duration(batchCount)*time.Duration(batch))))
					if err := writeBatch(ctx, client, fmt.Sprintf("%s%08x/", prefix, rand.Uint32()), batchLength, size); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return writtenBytes, group.Wait()
}

func writeBatch(ctx context.Context, client *quire.Client, folder string, objectCount, size int64) error {
	var seed [32]byte
	copy(seed[:], strconv.FormatUint(rand.Uint64(), 16))
	random, tx := rand.NewChaCha8(seed), client.Begin()
	for index := range objectCount {
		key := fmt.Sprintf("%sobject-%d-%d", folder, size, index)
		if size > batchBytes {
			upload, err := client.Upload(ctx, io.LimitReader(random, size), quire.ExpectSize(size))
			if err != nil {
				return err
			}
			defer upload.Release()
			tx.PutUpload(key, upload)
			continue
		}
		body := make([]byte, size)
		_, _ = random.Read(body)
		tx.Put(key, body)
	}
	_, err := tx.Commit(ctx)
	return err
}
