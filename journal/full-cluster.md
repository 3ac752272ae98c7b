# The new commit path on 300 machines

**Question.** 59 machines now hold 25,000/s. Do stripes, relays and the map work with 60 million objects on 280 storage nodes, does `peak` hold 25,000/s there, and what limits
`transactions` near 100,000/s? One machine has neither the memory for that namespace nor the cores for that rate.

**Second question.** `peak` failed on searches and on the packets of 15 gateways. Does it hold with cheaper searches, working read owners and 24 gateways?
