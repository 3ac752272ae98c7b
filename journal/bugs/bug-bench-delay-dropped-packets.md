# The scenario `slow-network` cut its node off from the generator

`bench/failures` delays a node's packets by routing them through a TUN device. When the new scenario `slow-links` did that for all nodes, nothing committed, at any delay.
`ss -ti` in a node's namespace showed healthy connections to the other nodes, and six retransmission timeouts on each connection to the generator.

The generator's sockets are in the router's namespace. The kernel's early demultiplexing attaches the local socket to a packet before the routing rule applies, and forwarding
drops a packet that has a socket. The router now sets `ip_early_demux` to 0, after which all nodes could be delayed. A first guess, that the rule kept the router from answering ARP, changed nothing.

`slow-network` has used the same rule for one node. So its earlier results on one machine describe a node that was slow to its peers and silent to the client, which is the easier case to avoid.
No test in CI covers this, since the program needs network namespaces; any run of `slow-links` does.
