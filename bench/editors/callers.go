package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/palisade-docs/quire"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

// These are the values of the recipe in docs/http.md.
const turnHoldMs, turnWaitMs = 1000, 2000

type caller struct {
	name       string
	runEditors func(context.Context, workload) ([]editorResult, error)
}

// callers begins with the one beside which the others run.
var callers = []caller{
	{"Go", runGoEditors},
	{"Python", func(ctx context.Context, load workload) ([]editorResult, error) {
		return runProgram(ctx, load, *pythonPath, "bench/editors/editors.py")
	}},
	{"TypeScript", func(ctx context.Context, load workload) ([]editorResult, error) {
		return runProgram(ctx, load, "node", "bench/editors/editors.mjs")
	}},
	{"HTTP", runHTTPEditors},
}

func runProgram(ctx context.Context, load workload, interpreter, path string) (results []editorResult, err error) {
	argument, err := json.Marshal(load)
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, interpreter, path, string(argument))
	command.Env, command.Stderr = append(os.Environ(), "PYTHONPATH=clients/python/src"), os.Stderr
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, &results)
	}
	return results, err
}

// repeatEdits calls editFolder in a closed loop for each editor.
func repeatEdits(load workload, editFolder func() (attemptCount int, err error)) ([]editorResult, error) {
	time.Sleep(time.Until(time.UnixMilli(load.StartTimeMs)))
	results, failures := make([]editorResult, load.EditorCount), make([]error, load.EditorCount)
	var editors sync.WaitGroup
	for index := range results {
		editors.Go(func() {
			for result := &results[index]; failures[index] == nil && (result.AttemptCount == 0 || time.Now().UnixMilli() < load.EndTimeMs); {
				startTime := time.Now()
				attemptCount, err := editFolder()
				result.AttemptCount, failures[index] = result.AttemptCount+attemptCount, err
				result.LatenciesMs = append(result.LatenciesMs, 1000*time.Since(startTime).Seconds())
			}
		})
	}
	editors.Wait()
	return results, errors.Join(failures...)
}

func putManifest(tx *quire.Tx, folder string, count int) {
	tx.Put(folder+manifestName, []byte("manifest"), quire.WithMetadata(map[string]string{"count": strconv.Itoa(count)}))
}

func runGoEditors(ctx context.Context, load workload) ([]editorResult, error) {
	client, err := quire.Connect(ctx, quire.Config{Endpoints: []string{load.Endpoint}})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return repeatEdits(load, func() (int, error) {
		result, err := client.Transact(ctx, func(tx *quire.Tx) error {
			listing, err := tx.List(ctx, load.Folder)
			if err != nil {
				return err
			}
			count, err := strconv.Atoi(listing.Entries[fileCount].Metadata["count"])
			putManifest(tx, load.Folder, count+1)
			return err
		})
		return result.Attempts, err
	})
}

// runHTTPEditors sends the JSON calls of docs/http.md.
func runHTTPEditors(ctx context.Context, load workload) ([]editorResult, error) {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: load.EditorCount, DisableCompression: true}}
	defer httpClient.CloseIdleConnections()
	client := quirev1connect.NewStoreServiceClient(httpClient, "http://"+load.Endpoint, connect.WithProtoJSON())
	return repeatEdits(load, func() (int, error) {
		for attemptCount := 1; ; attemptCount++ {
			if outcome, err := attemptHTTPEdit(ctx, client, load.Folder); err != nil || outcome.Committed {
				return attemptCount, err
			} else if outcome.Reason != "conflict" {
				return attemptCount, fmt.Errorf("transaction %s was aborted: %s", outcome.Id, outcome.Reason)
			}
		}
	})
}

func attemptHTTPEdit(ctx context.Context, client quirev1connect.StoreServiceClient, folder string) (*quirev1.Outcome, error) {
	request := &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: folder}}, TurnHoldMs: turnHoldMs, TurnWaitMs: turnWaitMs}
	page, err := client.Read(ctx, request)
	for err == nil && page.TurnPending {
		request.TurnTicket = page.TurnTicket
		page, err = client.Read(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	count, err := strconv.Atoi(page.Lists[0].Entries[fileCount].Metadata["count"])
	if err != nil {
		return nil, err
	}
	put := &quirev1.Put{Key: folder + manifestName, Body: []byte("manifest"), Metadata: map[string]string{"count": strconv.Itoa(count + 1)}}
	response, err := client.Commit(ctx, &quirev1.CommitRequest{
		Id: rand.Text(), Snapshot: page.Snapshot, TurnTicket: page.TurnTicket, Writes: []*quirev1.Write{{Operation: &quirev1.Write_Put{Put: put}}},
		Reads: []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Listing{Listing: folder}}},
	})
	return response.GetOutcome(), err
}
