// Networkfloor measures the round trip of bare TCP messages at a given rate: the floor under any
// protocol that sends as many on the same machines.
//
//	networkfloor -listen :7300
//	networkfloor -rate 10000 -bytes 200 HOST:7300 [HOST:7300 ...]
package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// A message begins with its send time and its length. The reply is that header.
const headerBytes = 12

func main() {
	listenAddress := flag.String("listen", "", "answer messages at this address")
	rate := flag.Int("rate", 1000, "messages per second, over all addresses")
	byteCount := flag.Int("bytes", 200, "size of a message")
	duration := flag.Duration("duration", 3*time.Second, "length of the run")
	flag.Parse()
	if *listenAddress != "" {
		log.Fatal(serveReplies(*listenAddress))
	}
	if err := measureRoundTrips(flag.Args(), *rate, *byteCount, *duration); err != nil {
		log.Fatal(err)
	}
}

func serveReplies(address string) error {
	listener, err := net.Listen("tcp", address)
	for err == nil {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			go answerMessages(connection)
		}
	}
	return err
}

func answerMessages(connection net.Conn) {
	defer connection.Close()
	reader, header := bufio.NewReaderSize(connection, 1<<16), make([]byte, headerBytes)
	for {
		_, err := io.ReadFull(reader, header)
		if err == nil {
			_, err = reader.Discard(int(binary.LittleEndian.Uint32(header[8:])) - headerBytes)
		}
		if err == nil {
			_, err = connection.Write(header)
		}
		if err != nil {
			return
		}
	}
}

func measureRoundTrips(addresses []string, rate, byteCount int, duration time.Duration) error {
	countEach := int(float64(rate)*duration.Seconds()) / max(len(addresses), 1)
	if len(addresses) == 0 || countEach <= 0 || byteCount < headerBytes {
		return errors.New("expected at least one address, at least one message for each, and -bytes of at least 12")
	}
	latencies, interval := make([]time.Duration, countEach*len(addresses)), duration/time.Duration(countEach)
	startTime := time.Now().Add(500 * time.Millisecond)
	var group errgroup.Group
	for addressIndex, address := range addresses {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		defer connection.Close()
		group.Go(func() (err error) {
			message, offset := make([]byte, byteCount), interval*time.Duration(addressIndex)/time.Duration(len(addresses))
			binary.LittleEndian.PutUint32(message[8:], uint32(byteCount))
			for index := 0; index < countEach && err == nil; index++ {
				time.Sleep(time.Duration(index)*interval + offset - time.Since(startTime))
				binary.LittleEndian.PutUint64(message, uint64(time.Since(startTime)))
				_, err = connection.Write(message)
			}
			return err
		})
		group.Go(func() (err error) {
			reader, header := bufio.NewReader(connection), make([]byte, headerBytes)
			for index := 0; index < countEach && err == nil; index++ {
				_, err = io.ReadFull(reader, header)
				latencies[addressIndex*countEach+index] = time.Since(startTime) - time.Duration(binary.LittleEndian.Uint64(header))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	slices.Sort(latencies)
	fmt.Printf("%d peers, %d messages/s of %d bytes: p50 %v, p99 %v\n", len(addresses), rate, byteCount,
		latencies[len(latencies)/2].Round(10*time.Microsecond), latencies[len(latencies)*99/100].Round(10*time.Microsecond))
	return nil
}
