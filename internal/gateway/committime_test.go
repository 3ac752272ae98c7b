package gateway_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestWatchEventsHaveTheLogTimeAndThePrincipal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offsets [3]atomic.Int64
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: len(offsets), ConfigureNode: func(index int, config *node.Config) {
			config.Clock = func() time.Time { return time.Now().Add(time.Duration(offsets[index].Load())) }
		}})
		root := cluster.Connect()
		token, err := root.CreateToken(t.Context(), quire.TokenOptions{})
		if err != nil {
			t.Fatal(err)
		}
		config := cluster.GetClientConfig()
		config.Token = token.Secret
		writer, err := quire.Connect(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer writer.Close()
		var expected []quire.WatchEvent
		putObject := func(client *quire.Client, principal string) {
			time.Sleep(8 * time.Second)
			result, err := client.Put(t.Context(), "key", nil)
			if err != nil {
				t.Fatal(err)
			}
			expected = append(expected, quire.WatchEvent{Version: result.Version, Time: time.Now(), Principal: principal})
		}
		putObject(writer, token.AccessKeyID)
		for index := range offsets {
			offsets[index].Store(int64(24 * time.Hour))
			putObject(root, "root")
			offsets[index].Store(0)
			time.Sleep(15 * time.Second)
		}
		exactCount := len(expected)
		for index := range offsets {
			offsets[index].Store(int64(-time.Hour))
		}
		putObject(root, "root")
		for index := range offsets {
			cluster.Stop(index)
		}
		for index := range offsets {
			cluster.Restart(index)
		}
		putObject(root, "root")

		var previous quire.WatchEvent
		index := 0
		for event, err := range root.Watch(t.Context(), "", quire.AfterVersion(expected[0].Version-1)) {
			if err != nil || event.Version != expected[index].Version || event.Principal != expected[index].Principal || !event.Time.After(previous.Time) ||
				index < exactCount && expected[index].Time.Sub(event.Time).Abs() > 100*time.Millisecond {
				t.Fatalf("event %d is %+v with error %v, expected %+v after time %v", index, event, err, expected[index], previous.Time)
			}
			if previous, index = event, index+1; index == len(expected) {
				break
			}
		}
	})
}
