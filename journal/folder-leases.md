# Folder leases at the leader

**Questions for separate machines**, written before they were started. The simulation has no stalls and no cost for a packet, which are what this change trades against each other.

1. On 59 nodes, alternating with the previous build: do leases at the leader shorten the p99, and what does the listing's way through the gateway cost?
2. Which waits remain in the middle half, and does each pacer still pay for itself?
