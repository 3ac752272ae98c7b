//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxNodeCount = 40
	// clientIndex identifies a caller that is not a node.
	clientIndex = maxNodeCount
)

// network holds one TCP proxy per node and the state of each directed link.
type network struct {
	processIDs [maxNodeCount]atomic.Int64
	isBlocked  [maxNodeCount + 1][maxNodeCount + 1]atomic.Bool
	delayMs    [maxNodeCount + 1][maxNodeCount + 1]atomic.Int64
	// isRefused[a][b] closes the connections that a dials to b, and spares those that b dials to a.
	isRefused   [maxNodeCount + 1][maxNodeCount + 1]atomic.Bool
	connections sync.Map

	ownerMutex sync.Mutex
	// ownerBySocket holds the descriptors that node i had at scanTimes[i] or earlier.
	ownerBySocket map[string]int
	scanTimes     [maxNodeCount]time.Time
}

func (n *network) startProxy(index int, proxyAddress, targetAddress string) error {
	listener, err := net.Listen("tcp", proxyAddress)
	if err != nil {
		return err
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forwardConnection(caller, index, targetAddress)
		}
	}()
	return nil
}

func (n *network) forwardConnection(caller net.Conn, targetIndex int, targetAddress string) {
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		caller.Close()
		return
	}
	inode, isFound := findPeerInode(caller)
	if !isFound || inode == 0 {
		// The caller has closed its socket.
		caller.Close()
		target.Close()
		return
	}
	callerIndex := n.findCallerIndex(inode)
	if n.isRefused[callerIndex][targetIndex].Load() {
		caller.Close()
		target.Close()
		return
	}
	n.connections.Store(caller, &n.isRefused[callerIndex][targetIndex])
	defer n.connections.Delete(caller)
	go n.copyStream(caller, target, targetIndex, callerIndex)
	n.copyStream(target, caller, callerIndex, targetIndex)
}

// findPeerInode returns the inode of the other end of a loopback connection, by one sock_diag(7) request.
func findPeerInode(connection net.Conn) (inode uint32, isFound bool) {
	const sockDiagByFamily, requestBytes, inodeOffset = 20, 72, 84
	descriptor, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	requireSuccess(err)
	defer syscall.Close(descriptor)
	source, destination := connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr)
	message := make([]byte, 1024)
	binary.NativeEndian.PutUint32(message, requestBytes)
	binary.NativeEndian.PutUint16(message[4:], sockDiagByFamily)
	binary.NativeEndian.PutUint16(message[6:], syscall.NLM_F_REQUEST)
	message[16], message[17] = syscall.AF_INET, syscall.IPPROTO_TCP
	binary.BigEndian.PutUint16(message[24:], uint16(source.Port))
	binary.BigEndian.PutUint16(message[26:], uint16(destination.Port))
	copy(message[28:], source.IP.To4())
	copy(message[44:], destination.IP.To4())
	// INET_DIAG_NOCOOKIE
	binary.NativeEndian.PutUint64(message[64:], math.MaxUint64)
	requireSuccess(syscall.Sendto(descriptor, message[:requestBytes], 0, &syscall.SockaddrNetlink{Family: syscall.AF_NETLINK}))
	if _, err := syscall.Read(descriptor, message); err != nil || binary.NativeEndian.Uint16(message[4:]) != sockDiagByFamily {
		return 0, false
	}
	return binary.NativeEndian.Uint32(message[inodeOffset:]), true
}

// findCallerIndex finds the node process that owns the socket inode, which also works with TLS.
func (n *network) findCallerIndex(inode uint32) int {
	acceptTime := time.Now()
	n.ownerMutex.Lock()
	defer n.ownerMutex.Unlock()
	socketName := fmt.Sprintf("socket:[%d]", inode)
	if n.ownerBySocket == nil {
		n.ownerBySocket = map[string]int{}
	}
	for index := 0; ; index++ {
		if owner, isKnown := n.ownerBySocket[socketName]; isKnown {
			return owner
		} else if index == maxNodeCount {
			return clientIndex
		}
		if processID := n.processIDs[index].Load(); processID != 0 && !n.scanTimes[index].After(acceptTime) {
			n.scanTimes[index] = time.Now()
			directory := fmt.Sprintf("/proc/%d/fd/", processID)
			descriptors, _ := os.ReadDir(directory)
			for _, descriptor := range descriptors {
				name, _ := os.Readlink(directory + descriptor.Name())
				n.ownerBySocket[name] = index
			}
		}
	}
}

func (n *network) copyStream(destination, source net.Conn, fromIndex, toIndex int) {
	defer destination.Close()
	buffer := make([]byte, 128<<10)
	for {
		length, readErr := source.Read(buffer)
		time.Sleep(time.Duration(n.delayMs[fromIndex][toIndex].Load()) * time.Millisecond)
		for n.isBlocked[fromIndex][toIndex].Load() {
			time.Sleep(20 * time.Millisecond)
		}
		if _, writeErr := destination.Write(buffer[:length]); readErr != nil || writeErr != nil {
			return
		}
	}
}

func (n *network) restoreLinks() {
	for fromIndex := range n.isBlocked {
		for toIndex := range n.isBlocked {
			n.isBlocked[fromIndex][toIndex].Store(false)
			n.delayMs[fromIndex][toIndex].Store(0)
			n.isRefused[fromIndex][toIndex].Store(false)
		}
	}
}

func (n *network) closeConnections() {
	for connection := range n.connections.Range {
		connection.(net.Conn).Close()
	}
}

func (n *network) closeRefusedConnections() {
	for connection, isRefused := range n.connections.Range {
		if isRefused.(*atomic.Bool).Load() {
			connection.(net.Conn).Close()
		}
	}
}
