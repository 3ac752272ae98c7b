package placement

import (
	"net"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// One machine may have many addresses, so nodes without --host that report one boot id get one Node.Host. Boot ids
// are compared only between running nodes: a stored one would split a machine in two while its nodes return from a reboot.

func getAddressHost(node *topologypb.Node) string {
	host, _, _ := net.SplitHostPort(node.Address)
	return host
}

// GetDeclaredHost returns the host with which node joined: its --host, or that of its address.
func GetDeclaredHost(node *topologypb.Node) string {
	if node.IsHostInferred {
		return getAddressHost(node)
	}
	return node.Host
}

// getBootID returns the boot id that node reports, or "" if the node is down or its host is named.
func getBootID(node *topologypb.Node, health Health) string {
	if !health[node.Id].IsUp || GetDeclaredHost(node) != getAddressHost(node) {
		return ""
	}
	return health[node.Id].Report.GetBootId()
}

func setHost(node *topologypb.Node, host string) {
	node.Host, node.IsHostInferred = host, host != GetDeclaredHost(node)
}

// inferHosts gives one host to the nodes that a declared host or a boot id connects. It splits no host that has a
// node that is down, since that node could connect any of the others.
func inferHosts(next *topologypb.ClusterMap, health Health) {
	nodes := next.Nodes
	// parents is a disjoint-set forest of declared hosts.
	parents, hostsByBootID := map[string]string{}, map[string]string{}
	findRoot := func(host string) string {
		for parents[host] != "" {
			host = parents[host]
		}
		return host
	}
	mergeHosts := func(host, into string) {
		if root, intoRoot := findRoot(host), findRoot(into); root != intoRoot {
			parents[root] = intoRoot
		}
	}
	hasDownNode := map[string]bool{}
	for _, node := range nodes {
		hasDownNode[node.Host] = hasDownNode[node.Host] || !health[node.Id].IsUp
	}
	for _, node := range nodes {
		if hasDownNode[node.Host] {
			mergeHosts(GetDeclaredHost(node), node.Host)
		}
	}
	for _, node := range nodes {
		bootID := getBootID(node, health)
		if peerHost, hasPeer := hostsByBootID[bootID]; hasPeer {
			mergeHosts(GetDeclaredHost(node), peerHost)
		} else if bootID != "" {
			hostsByBootID[bootID] = GetDeclaredHost(node)
		}
	}
	for _, node := range nodes {
		if host := GetDeclaredHost(node); host == getAddressHost(node) && node.Host != findRoot(host) {
			setHost(node, findRoot(host))
			next.HostTolerance = 0 // updateHostTolerance derives it from the placement again.
		}
	}
}

// InferJoiningHost returns a copy of node with the host of a running member that has its boot id, if there is one.
func InferJoiningHost(input Input, node *topologypb.Node) *topologypb.Node {
	node = node.CloneVT()
	for _, member := range input.Map.Nodes {
		if node.GetBootId() != "" && getBootID(member, input.Health) == node.BootId {
			setHost(node, member.Host)
			break
		}
	}
	return node
}

// copyWithHosts returns nodes, each with the host that it has in sources, if it is among them.
func copyWithHosts(nodes, sources []*topologypb.Node) []*topologypb.Node {
	hosts := make(map[topology.NodeID]string, len(sources))
	for _, source := range sources {
		hosts[source.Id] = source.Host
	}
	nodes = slices.Clone(nodes)
	for index, node := range nodes {
		if host, isFound := hosts[node.Id]; isFound && host != node.Host {
			nodes[index] = node.CloneVT()
			nodes[index].Host = host
		}
	}
	return nodes
}
