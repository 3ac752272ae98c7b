//go:build linux

package main

import (
	"fmt"
	"os"
	"strings"
)

// hosts lists the server addresses of each role in file order. voters[0] is the leader.
type hosts struct{ voters, gateways, storage []string }

func readHosts(path string) (*hosts, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--hosts: %w", err)
	}
	h := &hosts{}
	roles := map[string]*[]string{"voter": &h.voters, "gateway": &h.gateways, "storage": &h.storage, "generator": new([]string)}
	for index, line := range strings.Split(string(content), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0][0] == '#' {
			continue
		}
		if len(fields) != 2 || roles[fields[1]] == nil {
			return nil, fmt.Errorf("%s:%d: expected HOST:PORT voter|gateway|storage|generator, got %q", path, index+1, line)
		}
		*roles[fields[1]] = append(*roles[fields[1]], fields[0])
	}
	if len(h.voters) == 0 || len(h.gateways) == 0 || len(h.storage) == 0 {
		return nil, fmt.Errorf("%s: expected at least one voter, one gateway and one storage node", path)
	}
	return h, nil
}

func (h *hosts) getMajority() int { return len(h.voters)/2 + 1 }

// getHolderCount returns f+2 and getHolderQuorum f+1, both limited to the gateway count.
func (h *hosts) getHolderCount() int  { return min((len(h.voters)-1)/2+2, len(h.gateways)) }
func (h *hosts) getHolderQuorum() int { return min((len(h.voters)-1)/2+1, len(h.gateways)) }
