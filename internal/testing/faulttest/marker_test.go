package faulttest

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const markerBytes = 24

// The locations at which a marker can be seen, other than the directories of a node.
const (
	consensusLane = "consensus lane"
	proposalLane  = "proposal lane"
	bundleLane    = "bundle lane"
	bulkLane      = "bulk lane"
	// unknownLane is any connection whose upgrade request the scanner did not see.
	unknownLane = "unknown lane"
)

// markerScanner records where each marker was seen. It is not safe for concurrent use.
type markerScanner struct {
	markers map[string][]byte
	// isSeen is keyed by the marker's name and the location.
	isSeen map[[2]string]bool
	lanes  map[uint64]string
	// tails holds the last bytes of each stream, for a marker that spans two writes.
	tails map[string][]byte
}

func (s *markerScanner) scanData(location string, data []byte) {
	for name, marker := range s.markers {
		if bytes.Contains(data, marker) {
			s.isSeen[[2]string{name, location}] = true
		}
	}
}

func (s *markerScanner) scanWrite(from, _ string, connectionID uint64, data []byte) {
	if s.lanes[connectionID] == "" {
		s.lanes[connectionID] = classifyConnection(data)
	}
	stream := fmt.Sprint(connectionID, " ", from)
	joined := slices.Concat(s.tails[stream], data)
	s.scanData(s.lanes[connectionID], joined)
	s.tails[stream] = bytes.Clone(joined[max(0, len(joined)-markerBytes):])
}

func classifyConnection(firstWrite []byte) string {
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(firstWrite)))
	if err != nil {
		return unknownLane
	}
	lane, err := strconv.Atoi(request.Header.Get("Quire-Lane"))
	switch {
	case err != nil:
		return unknownLane
	case request.URL.Path == transport.ClientPath:
		return "client connection"
	default:
		return map[transport.Lane]string{
			transport.LaneConsensus: consensusLane, transport.LaneCommit: proposalLane, transport.LaneBundle: bundleLane,
			transport.LaneRead: "read lane", transport.LaneBulk: bulkLane,
		}[transport.Lane(lane)]
	}
}

// scanPath attributes each file under path to its top-level directory, such as "voter".
func (s *markerScanner) scanPath(t *testing.T, fs vfs.FS, path string) {
	file, err := fs.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.IsDir() {
		names, err := fs.List(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range names {
			s.scanPath(t, fs, fs.PathJoin(path, name))
		}
		return
	}
	content, err := io.ReadAll(file)
	if err != nil {
		t.Fatal(err)
	}
	location, _, _ := strings.Cut(strings.TrimPrefix(path, testcluster.DataDirectory+"/"), "/")
	s.scanData(location, content)
}

// No byte of a body reaches a voter's files, a Raft connection or a connection that carries proposals.
func TestBodiesStayOutOfConsensus(t *testing.T) {
	runScenario(t, 5, 8, func(t *testing.T, f *fixture) {
		tests := []struct {
			name string
			size int
			// isKeyRead makes a body of up to 32 KiB inline, like a manifest.
			isKeyRead    bool
			expectedLane string
		}{
			{"tiny body", markerBytes, false, bundleLane},
			{"manifest", 2000, true, bundleLane},
			{"note", 2000, false, bulkLane},
			{"upload", bodySizes[2], false, bulkLane},
		}
		// Random bytes are incompressible, so they appear unchanged wherever they go. A key is in the
		// log by design, which shows that the scanner sees what the log carries.
		keyMarker := hex.EncodeToString(f.GenerateBody(markerBytes / 2))
		scanner := &markerScanner{
			markers: map[string][]byte{"key": []byte(keyMarker)}, isSeen: map[[2]string]bool{}, lanes: map[uint64]string{}, tails: map[string][]byte{},
		}
		bodies := map[string][]byte{}
		for _, test := range tests {
			bodies[test.name] = f.GenerateBody(test.size)
			scanner.markers[test.name] = bodies[test.name][(test.size-markerBytes)/2:][:markerBytes]
		}
		f.Cluster.Network.SetTap(scanner.scanWrite)
		for _, address := range f.Config.Endpoints {
			f.Cluster.Network.ResetConnections(address)
		}
		time.Sleep(time.Second)

		leader := f.Cluster.FindLeader()
		for _, gateway := range []int{leader, f.ListNodesExcept(leader)[0]} {
			client := f.ConnectClient(gateway)
			for _, test := range tests {
				put := chaos.NewPut(f.GenerateID()+keyMarker, bodies[test.name])
				transaction := client.Begin("", 0)
				if test.isKeyRead {
					transaction.Read(t.Context(), history.Query{Key: put.Key})
				}
				// Transfers carry descriptors, and with them inline bodies.
				transfer := history.Write{Kind: history.WriteCopy, Key: put.Key, Destination: f.GenerateID()}
				for _, commit := range []*history.Operation{
					transaction.Commit(t.Context(), put), client.Begin("", 0).Commit(t.Context(), chaos.Write{Write: transfer}),
				} {
					if !commit.IsCommitted() {
						t.Fatalf("commit of the %s has outcome %v and error %q", test.name, commit.Outcome, commit.Message)
					}
				}
			}
		}
		// A new leader and a returning one repeat log entries, and a restart replays them.
		_ = f.Cluster.Kill(leader)
		time.Sleep(2 * time.Second)
		f.RestartNodes(leader)
		f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
		f.Cluster.Network.SetTap(nil)
		for index := range f.Config.Endpoints {
			scanner.scanPath(t, f.Cluster.CopyDisk(index), testcluster.DataDirectory)
		}

		requireSeen := func(name string, isExpected bool, locations ...string) {
			for _, location := range locations {
				if scanner.isSeen[[2]string{name, location}] != isExpected {
					t.Errorf("marker of the %s in %q: seen is %t, expected %t", name, location, !isExpected, isExpected)
				}
			}
		}
		requireSeen("key", true, "voter", consensusLane, proposalLane)
		for _, test := range tests {
			requireSeen(test.name, false, "voter", consensusLane, proposalLane, unknownLane)
			requireSeen(test.name, true, "blob", test.expectedLane)
		}
	})
}
