# A lost zone, an overload and the pacers at full size

**Questions**, written before the machines were started. One machine has neither the cores for 300 nodes at 25,000/s, nor hosts that withhold processors, nor a network.

1. With the status shared, adaptive election timeouts and admission by delay, do 300 nodes keep 25,000/s through the loss and return of a zone, past the repair delay? What is the next wall?
2. Does the goodput hold at three times the capacity, with deadlines of 10 s and of 250 ms?
3. What do early hedges, six commit gateways, half the spacing and no stretching of intervals each gain? The hosts change within minutes, so one run rotates the variants every 7 s.
4. Where does a commit's time go between the gateway and the leader?

A second cluster then asked: does the final build also survive a cut-off zone, voters that pause, and a machine that returns after 15 minutes beside `peak`? Do replicas catch up faster from their peers?
