# Homes move off congested nodes

**Question for 59 machines.** Do the penalties raise the rate without failures, and does `peak` hold with batched reads? Only those machines differ in speed as real ones do.
