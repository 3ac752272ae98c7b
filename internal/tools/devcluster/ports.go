package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// FindFreePorts searches below the ephemeral range of Linux and macOS, so that no outgoing
// connection takes the port of a node that is down.
const (
	firstSearchPort       = 10_000
	searchPortCount       = 22_000
	maxPortSearchAttempts = 100
)

// FindFreePorts returns the first of count consecutive loopback ports that are free now.
func FindFreePorts(count int) (basePort int, err error) {
	if count < 1 || count >= searchPortCount {
		return 0, fmt.Errorf("port count %d is outside 1 to %d", count, searchPortCount-1)
	}
	for range maxPortSearchAttempts {
		basePort = firstSearchPort + rand.IntN(searchPortCount-count)
		if err = checkPortsFree(basePort, count); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("find %d consecutive free ports: %w", count, err)
}

func checkPortsFree(basePort, count int) error {
	for index := range count {
		listener, err := net.Listen("tcp", formatLoopbackAddress(basePort+index))
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}
