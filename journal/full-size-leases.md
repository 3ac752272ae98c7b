# Leases at full size

**Questions**, written before the machines were started. The 59 nodes had four times the load on each gateway, and a sixth of the storage nodes that can stall.

1. With leases and absence checks, is the p99 within twice the floor's on 300 nodes, also with shared folders and with `peak`? Where does the time go now?
2. Do the outages that were not run or were missed hold: a zone that is paused for 3 minutes, voters that stutter, and an overload with deadlines of 250 ms?
3. What is the next wall above 25,000/s?
4. Does indexing now end with the load, and are the searches of `peak` answered?
