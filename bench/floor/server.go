//go:build linux

package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"path/filepath"
	"slices"
	"time"
)

// server routes frames to the roles of one address. The roles it does not have are nil.
type server struct {
	disk       *disk
	gateway    *gateway
	voter      *voter
	leaderLink *link
}

func runServer(arguments []string) error {
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	hostsPath := flags.String("hosts", "", "file with lines HOST:PORT ROLE")
	name := flags.String("name", "", "this server's HOST:PORT in the hosts file")
	directory := flags.String("dir", ".", "directory for the sync file")
	_ = flags.Parse(arguments) // An error exits.
	h, err := readHosts(*hostsPath)
	if err != nil {
		return err
	}
	voterIndex, gatewayIndex := slices.Index(h.voters, *name), slices.Index(h.gateways, *name)
	if voterIndex < 0 && gatewayIndex < 0 && !slices.Contains(h.storage, *name) {
		return fmt.Errorf("--name %q is not a voter, gateway or storage node in %s", *name, *hostsPath)
	}
	host, port, err := net.SplitHostPort(*name)
	if err != nil {
		return err
	}
	if net.ParseIP(host) == nil && host != "localhost" {
		host = "" // A machine's own host name may resolve to a loopback address.
	}
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", net.JoinHostPort(host, port))
	if err != nil {
		return err
	}
	s := &server{}
	pool := newLinkPool(*name, s.handleFrame)
	s.leaderLink = pool.getLinks(h.voters[:1])[0]
	if voterIndex >= 0 || gatewayIndex >= 0 {
		if s.disk, err = openDisk(filepath.Join(*directory, "floor-"+*name+".data")); err != nil {
			return err
		}
	}
	if voterIndex >= 0 {
		s.voter = newVoter(h, voterIndex, pool, s.disk)
	}
	if gatewayIndex >= 0 {
		s.gateway = newGateway(h, gatewayIndex, pool)
	}
	go logDroppedFrames()
	log.Printf("%s ready", *name)
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go serveConnection(connection, s.handleFrame)
	}
}

func logDroppedFrames() {
	for range time.Tick(5 * time.Second) {
		if count := droppedFrameCount.Swap(0); count > 0 {
			log.Printf("dropped %d frames: queue full", count)
		}
	}
}

func (s *server) handleFrame(source *link, f frame) {
	switch f.kind {
	case kindRead:
		source.sendFrame(makeReply(f, kindReadReply, readReplySize))
	case kindCheck:
		source.sendFrame(makeReply(f, kindCheckReply, ackSize))
	case kindHolderBundle:
		destination, reply := source, makeReply(f, kindHolderAck, ackSize)
		if f.pattern == patternConfirm {
			destination, reply = s.leaderLink, makeReply(f, kindConfirmation, ackSize)
		}
		s.syncAndSend(f.size, destination, reply)
	case kindCommit, kindCheckReply, kindHolderAck, kindRecordsReply, kindDirectAck:
		s.gateway.handleFrame(source, f)
	case kindVoterBundle, kindRecords, kindConfirmation, kindEntry, kindEntryAck:
		s.voter.handleFrame(source, f)
	}
}

func (s *server) syncAndSend(size int, destination *link, reply frame) {
	s.disk.requestSync(size, func() { destination.sendFrame(reply) })
}
