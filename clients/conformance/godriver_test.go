package conformance

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/palisade-docs/quire"
)

// goDriver is the driver process of the Go client.
type goDriver struct {
	client  *quire.Client
	decoder *json.Decoder
	encoder *json.Encoder
	// stream is the source of the step "drain".
	stream io.Reader
}

func serveCommands() {
	ctx, d := context.Background(), goDriver{decoder: json.NewDecoder(os.Stdin), encoder: json.NewEncoder(os.Stdout)}
	var config clientConfig
	err := d.decoder.Decode(&config)
	if err == nil {
		d.client, err = quire.Connect(ctx, config.buildGoConfig())
	}
	for result := (reply{}); ; {
		if failure, isClientError := errors.AsType[*quire.Error](err); isClientError {
			result = reply{Code: string(failure.Code), Message: failure.Message, ID: failure.ID, Version: failure.Snapshot}
		} else if err != nil {
			result = reply{Code: "function_error", Message: err.Error()}
		}
		var request command
		if d.encoder.Encode(result) != nil || d.decoder.Decode(&request) != nil {
			return
		}
		result, err = d.runCommand(ctx, request)
	}
}

func (c clientConfig) buildGoConfig() quire.Config {
	return quire.Config{
		Endpoints: c.Endpoints, Token: c.Token, CACertificate: []byte(c.CACertificate),
		Timeout: time.Duration(c.TimeoutMs) * time.Millisecond, DisableDiscovery: !c.UseDiscovery,
	}
}

func (d *goDriver) runCommand(ctx context.Context, request command) (reply, error) {
	var values []string
	switch request.Operation {
	case "transact":
		var options []quire.TransactOption
		if request.IdempotencyKey != "" {
			options = append(options, quire.WithIdempotencyKey(request.IdempotencyKey))
		}
		result, err := d.client.Transact(ctx, func(tx *quire.Tx) error {
			values = nil
			for _, next := range request.Steps {
				stepValues, err := d.runStep(ctx, tx, next)
				if errors.Is(err, quire.ErrNotFound) && next.Operation != "download" {
					stepValues = []string{"absent"}
				} else if err != nil {
					return err
				}
				values = append(values, stepValues...)
			}
			return nil
		}, options...)
		return reply{ID: result.ID, Version: result.Version, Values: values}, err
	case "snapshot":
		return d.runSnapshotReads(ctx, request)
	case "concurrent":
		values = make([]string, request.Count)
		var callers sync.WaitGroup
		for index := range values {
			callers.Go(func() {
				_, err := d.client.Transact(ctx, func(tx *quire.Tx) error {
					for _, next := range request.Steps {
						if _, err := d.runStep(ctx, tx, next); err != nil {
							return err
						}
					}
					tx.Put(fmt.Sprintf("%s%d.txt", request.Prefix, index), nil)
					return nil
				})
				if failure, hasFailed := errors.AsType[*quire.Error](err); hasFailed {
					values[index] = string(failure.Code)
				}
			})
		}
		callers.Wait()
	case "resolve":
		outcome, err := d.client.ResolveOutcome(ctx, request.ID, request.Version)
		return reply{Version: outcome.Version}, err
	case "search":
		options := []quire.SearchOption{quire.InScope(request.Prefix), quire.WithMinVersion(request.Version), quire.WithPageSize(request.Count)}
		if request.ContentType != "" {
			options = append(options, quire.SortNewestFirst(), quire.WithFilter(quire.SearchFilter{ContentTypes: []string{request.ContentType}, Metadata: map[string]string{"note": "é"}}))
		}
		for page, err := range d.client.SearchPages(ctx, quire.MatchText(request.Text), options...) {
			if err != nil {
				return reply{}, err
			}
			for _, hit := range page.Hits {
				values = append(values, hit.Key)
			}
		}
	case "watch":
		for event, err := range d.client.Watch(ctx, request.Prefix, quire.AfterVersion(request.Version)) {
			if values = append(values, formatEvent(event.Version, len(event.Changes))); err != nil || len(values) == request.Count {
				return reply{Values: values}, err
			}
		}
	}
	return reply{Values: values}, nil
}

func (d *goDriver) runSnapshotReads(ctx context.Context, request command) (result reply, err error) {
	var snapshot *quire.Snapshot
	if request.Version == 0 {
		snapshot, err = d.client.Snapshot(ctx)
	} else {
		snapshot, err = d.client.SnapshotAt(ctx, request.Version)
	}
	if err != nil {
		return reply{}, err
	}
	defer snapshot.Close()
	for _, next := range request.Steps {
		values, err := d.runReadStep(ctx, snapshot, next)
		if err != nil {
			return reply{}, err
		}
		result.Values = append(result.Values, values...)
	}
	return result, nil
}

type failingReader struct {
	*bytes.Reader
	failsOnce bool
}

func (r *failingReader) Read(buffer []byte) (int, error) {
	if r.failsOnce && int64(r.Len()) < r.Size() {
		r.failsOnce = false
		return 0, errors.New("the source failed")
	}
	return r.Reader.Read(buffer)
}

// pausingReader is an empty reader that runs a pause step.
type pausingReader struct{ driver *goDriver }

func (r pausingReader) Read([]byte) (int, error) { return 0, cmp.Or(r.driver.waitForLine(), io.EOF) }

func (d *goDriver) waitForLine() error {
	return errors.Join(d.encoder.Encode(reply{IsPaused: true}), d.decoder.Decode(&struct{}{}))
}

func formatEvent(version uint64, changeCount int) string {
	return fmt.Sprintf("%d %d", version, changeCount)
}

func (d *goDriver) runStep(ctx context.Context, tx *quire.Tx, next step) (values []string, err error) {
	body := bytes.Repeat([]byte(next.Value), max(next.RepeatCount, 1))
	switch operation := next.Operation; {
	case operation == "get", operation == "stat", operation == "list", operation == "download", operation == "pause":
		return d.runReadStep(ctx, tx, next)
	case operation == "increment":
		count := 0
		object, err := tx.Get(ctx, next.Key)
		if err == nil {
			count, err = strconv.Atoi(string(object.Body))
		}
		if err != nil && !errors.Is(err, quire.ErrNotFound) {
			return nil, err
		}
		tx.Put(next.Key, []byte(strconv.Itoa(count+1)))
	case operation == "put":
		tx.Put(next.Key, body, quire.WithContentType("text/plain"), quire.WithMetadata(map[string]string{"note": "é"}))
	case operation == "drain":
		d.stream = cmp.Or(d.stream, io.MultiReader(bytes.NewReader(body)))
		upload, err := d.client.Upload(ctx, io.MultiReader(d.stream))
		if err != nil {
			return nil, err
		}
		tx.PutUpload(next.Key, upload)
	case operation == "close":
		go func() { _, _ = d.decoder.Decode(&struct{}{}), d.client.Close() }()
	case operation == "upload", operation == "reupload":
		var source io.Reader = &failingReader{Reader: bytes.NewReader(body), failsOnce: next.FailsOnce}
		if !next.IsSeekable {
			source = io.MultiReader(source)
		}
		if next.Pauses {
			source = io.MultiReader(io.LimitReader(source, int64(len(body)-1)), pausingReader{d}, source)
		}
		uploadSource := func() (*quire.Upload, error) {
			if next.IsWrapped {
				return d.client.Upload(ctx, io.TeeReader(source, io.Discard), quire.UseCheckpoint(next.CheckpointPath))
			}
			return d.client.Upload(ctx, source, quire.UseCheckpoint(next.CheckpointPath))
		}
		if operation == "reupload" {
			_, _ = uploadSource()
		}
		upload, err := uploadSource()
		if err != nil {
			return nil, err
		}
		tx.PutUpload(next.Key, upload)
	case operation == "delete" && next.Recursive:
		tx.DeletePrefix(next.Key)
	case operation == "delete":
		tx.Delete(next.Key)
	case operation == "move" && next.Recursive:
		tx.MovePrefix(next.Key, next.Value)
	case operation == "move":
		tx.Move(next.Key, next.Value)
	case operation == "copy" && next.Recursive:
		tx.CopyPrefix(next.Key, next.Value)
	case operation == "copy":
		tx.Copy(next.Key, next.Value)
	default:
		return nil, errors.New("the transaction function failed")
	}
	return nil, nil
}

func (d *goDriver) runReadStep(ctx context.Context, source quire.Reader, next step) (values []string, err error) {
	switch next.Operation {
	case "pause":
		return nil, d.waitForLine()
	case "get":
		object, err := source.Get(ctx, next.Key)
		if err != nil {
			return nil, err
		}
		return []string{string(object.Body)}, nil
	case "stat":
		info, err := source.Stat(ctx, next.Key)
		return []string{fmt.Sprintf("%d %s %s", info.Size, info.ContentType, info.Metadata["note"])}, err
	case "list":
		if next.Pauses {
			for item, err := range source.Scan(ctx, next.Key) {
				if err == nil && len(values) == 0 {
					err = d.waitForLine()
				}
				if err != nil {
					return nil, err
				}
				values = append(values, item.Key)
			}
			return values, nil
		}
		var options []quire.ListOption
		if next.Recursive {
			options = append(options, quire.Recursive())
		}
		listing, err := source.List(ctx, next.Key, options...)
		if err != nil {
			return nil, err
		}
		for _, entry := range listing.Entries {
			values = append(values, entry.Key)
		}
		return append(values, listing.Prefixes...), nil
	default:
		reader, err := source.Open(ctx, next.Key)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		digest, body := sha256.New(), io.Reader(reader)
		if next.Pauses {
			body = io.MultiReader(io.LimitReader(reader, 1), pausingReader{d}, reader)
		}
		_, err = io.Copy(digest, body)
		return []string{fmt.Sprintf("%x", digest.Sum(nil))}, err
	}
}
