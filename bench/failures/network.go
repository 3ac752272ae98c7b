//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-docs/quire/bench/tundevice"
)

const (
	routerAddress        = "192.0.2.254"
	addedDelay           = 40 * time.Millisecond
	maxQueuedPacketCount = 1 << 14
	maxPacketBytes       = 1 << 16
	// The routing tables of the faults. A table that delays packets has a device of its own.
	addedDelayTable, linkDelayTable, isolationTable = 100, 101, 102
	// The rules of the faults have priorities below 20, or 40. Only the former precede the traffic to the generator.
	// They match only TCP, because the router would otherwise stop answering ARP requests.
	routerCommands = `link set lo up
address add ` + routerAddress + `/32 dev lo
rule add priority 20 lookup local
rule add priority 30 iif lo lookup main
rule delete priority 0`
)

func getHostAddress(index int) string { return fmt.Sprint("192.0.2.", index+1) }

// runIPCommands runs one command of iproute2 for each line, in the namespace of the calling thread.
func runIPCommands(format string, arguments ...any) error {
	command, lines := exec.Command("ip", "-batch", "-"), fmt.Sprintf(format, arguments...)
	command.Stdin = strings.NewReader(lines)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip commands %q: %w: %s", lines, err, output)
	}
	return nil
}

// startRouter configures the namespace of this process. The exit of the process ends its goroutines.
func startRouter(linkDelay time.Duration) error {
	if addresses, err := net.InterfaceAddrs(); err != nil || len(addresses) > 0 {
		return errors.Join(fmt.Errorf("the network namespace has addresses %v, expected none; use scripts/benchmark-failover.sh", addresses), err)
	}
	// With ip_early_demux, the kernel drops a packet for the generator instead of forwarding it to a delaying device.
	for name, value := range map[string]string{"ip_forward": "1", "ip_early_demux": "0", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"} {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	for table, delay := range map[int]time.Duration{addedDelayTable: addedDelay, linkDelayTable: linkDelay} {
		device, err := tundevice.Create(fmt.Sprint("delay", table))
		if err != nil {
			return err
		}
		go delayPackets(device, delay)
		if err := runIPCommands("link set delay%d mtu 60000 txqueuelen 10000 up\nroute add default dev delay%[1]d table %[1]d", table); err != nil {
			return err
		}
	}
	return runIPCommands(routerCommands)
}

// delayPackets returns each packet to the kernel after delay.
func delayPackets(device *os.File, delay time.Duration) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	queue := make(chan packet, maxQueuedPacketCount)
	defer close(queue)
	go func() {
		for next := range queue {
			time.Sleep(time.Until(next.dueTime))
			_, _ = device.Write(next.data) // TCP resends a lost packet.
		}
	}()
	for buffer := make([]byte, maxPacketBytes); ; {
		length, err := device.Read(buffer)
		if err != nil {
			return
		}
		queue <- packet{bytes.Clone(buffer[:length]), time.Now().Add(delay)}
	}
}

// createHost returns the namespace of a new host with a link to the router.
func createHost(index int) (namespace *os.File, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The thread stays locked, so it exits with the goroutine.
		runtime.LockOSThread()
		if err = unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return
		}
		namespace, err = os.Open("/proc/thread-self/ns/net")
		err = errors.Join(err, runIPCommands(`link set lo up
link add name uplink mtu 60000 type veth peer name host%d mtu 60000 netns %d
address add %s/32 dev uplink
link set uplink up
route add default via %s dev uplink onlink`, index, os.Getpid(), getHostAddress(index), routerAddress))
	}()
	if <-done; err != nil {
		return nil, fmt.Errorf("create the network namespace of host %d: %w", index, err)
	}
	return namespace, runIPCommands("link set host%d up\nroute add %s dev host%[1]d", index, getHostAddress(index))
}

// addRules returns the function that deletes them.
func addRules(rules ...string) (deleteRules func() error, err error) {
	applyAction := func(action string) error {
		return runIPCommands("rule %s %s", action, strings.Join(rules, "\nrule "+action+" "))
	}
	return func() error { return applyAction("delete") }, applyAction("add")
}

// delayHosts adds the delay of table to every packet that the hosts of nodes send.
func delayHosts(nodes []*server, table int) (endFault func() error, err error) {
	var rules []string
	for _, node := range nodes {
		rules = append(rules, fmt.Sprintf("priority 15 iif host%d ipproto tcp lookup %d", node.index, table))
	}
	return addRules(rules...)
}

// isolateHosts lets the hosts of nodes reach only each other. The generator gets no answer from them.
func isolateHosts(nodes []*server) (endFault func() error, err error) {
	var rules []string
	routes := fmt.Sprintf("route replace blackhole default table %d", isolationTable)
	for _, node := range nodes {
		address := getHostAddress(node.index)
		routes += fmt.Sprintf("\nroute add %s dev host%d table %d", address, node.index, isolationTable)
		rules = append(rules, fmt.Sprintf("priority 10 iif host%d ipproto tcp lookup %d", node.index, isolationTable), fmt.Sprintf("priority 40 to %s blackhole", address))
	}
	if err := runIPCommands("%s", routes); err != nil {
		return nil, err
	}
	deleteRules, err := addRules(rules...)
	return func() error { return errors.Join(deleteRules(), runIPCommands("route flush table %d", isolationTable)) }, err
}

// isolateHost drops the packets between a host and the other hosts. The generator still reaches it.
func isolateHost(index int) (endFault func() error, err error) {
	return addRules(fmt.Sprintf("priority 40 iif host%d blackhole", index), fmt.Sprintf("priority 40 to %s blackhole", getHostAddress(index)))
}
