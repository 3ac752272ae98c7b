package hostagent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/procfs"
)

// Counters are cumulative since the host started, except CoreCount.
type Counters struct {
	CoreCount int `json:"core_count"`
	// BusySeconds is the CPU time of all processes and the kernel.
	BusySeconds float64 `json:"busy_seconds"`
	// StolenSeconds is the time for which a hypervisor has withheld the cores.
	StolenSeconds   float64 `json:"stolen_seconds"`
	SentPacketCount uint64  `json:"sent_packet_count"`
	SentBytes       uint64  `json:"sent_bytes"`
}

// ReadCounters counts the traffic of the interface called interfaceName, or of all if it is empty.
func ReadCounters(interfaceName string) (Counters, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return Counters{}, err
	}
	cpu, coreCount, traffic, err := readTotals(filesystem, interfaceName)
	return Counters{
		CoreCount: coreCount, BusySeconds: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, StolenSeconds: cpu.Steal,
		SentPacketCount: traffic.TxPackets, SentBytes: traffic.TxBytes,
	}, err
}

func readTotals(filesystem procfs.FS, interfaceName string) (cpu procfs.CPUStat, coreCount int, traffic procfs.NetDevLine, err error) {
	times, timesErr := filesystem.Stat()
	interfaces, interfacesErr := filesystem.NetDev()
	if traffic = interfaces[interfaceName]; interfaceName == "" {
		traffic = interfaces.Total()
	}
	return times.CPUTotal, len(times.CPU), traffic, errors.Join(timesErr, interfacesErr)
}

// FindRouteInterface returns the interface through which this host reaches host. It sends no packet.
func FindRouteInterface(host string) (string, error) {
	connection, err := net.Dial("udp", net.JoinHostPort(host, "1"))
	if err != nil {
		return "", err
	}
	defer connection.Close()
	return findInterfaceName(connection.LocalAddr().(*net.UDPAddr).IP)
}

// findInterfaceName returns the interface whose subnet contains address.
func findInterfaceName(address net.IP) (string, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return "", err
	}
	for _, candidate := range interfaces {
		addresses, err := candidate.Addrs()
		if err != nil {
			return "", err
		}
		for _, assigned := range addresses {
			if subnet, isIP := assigned.(*net.IPNet); isIP && subnet.Contains(address) {
				return candidate.Name, nil
			}
		}
	}
	return "", fmt.Errorf("no interface has the address %s", address)
}

// NewHandler serves /counters, and the files of directory under /files/. It counts only the
// interface that received the request, because a tunnel's traffic also crosses a second one.
// isNetworkOnly omits the CPU counters.
func NewHandler(directory string, isNetworkOnly bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /files/", http.StripPrefix("/files/", http.FileServer(http.Dir(directory))))
	mux.HandleFunc("GET /counters", func(writer http.ResponseWriter, request *http.Request) {
		var counters Counters
		interfaceName, err := findInterfaceName(request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).IP)
		if err == nil {
			counters, err = ReadCounters(interfaceName)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		if isNetworkOnly {
			counters.CoreCount, counters.BusySeconds, counters.StolenSeconds = 0, 0, 0
		}
		_ = json.NewEncoder(writer).Encode(counters) // A failed write means that the caller has disconnected.
	})
	return mux
}

// FetchCounters queries the agent at address, which is HOST:PORT.
func FetchCounters(ctx context.Context, address string) (counters Counters, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/counters", nil)
	if err != nil {
		return counters, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return counters, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return counters, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&counters)
	return counters, err
}
