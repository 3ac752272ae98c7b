# The race detector crashed on simulated timers

**Found by** a run of the builder's tests under `-race`; a model-made minimal program tied it to timers that are due at creation.

**Cause.** Go 1.26 (issue 78156). All timers of a `synctest` bubble share one context of the detector. A channel timer that is due before its receiver
waits runs on the receiver's thread, so two threads can use that context at once.

| Option | Result |
|---|---|
| Give every timer at least 1 ns | Not enough. Tickers whose receivers were busy at the tick crashed 5 of 5 runs too, and every node has those |
| One thread for each test process | Not tried here. It would slow the tests that use real time, and hide parallel schedules |
| An overlay of `runtime/time.go` that runs channel timers in their thread's context, as outside a bubble | Chosen: `scripts/test-race.sh` |

Both minimal programs crash 5 of 5 times without the overlay, and pass 20 of 20 with it. A planted race between two goroutines that wait for timers is still
reported. The first overlay changed only one of the two places that choose the context, and crashed at once. Only the race tests are built with it.

**Again, with function timers.** A later run of CI crashed in the backup's tests with `tsan_rtl.cpp:282 "((!thr->slot_locked)) != (0)"`, although it had the overlay.
A `time.AfterFunc` that is due when it is set also runs on the caller's thread, and the overlay covered only channels. The simulated network, the lease table and the admission queue set such timers.
A minimal program with 16 goroutines crashed 3 of 3 times, twice with that message. The overlay now also covers every timer outside the bubble's heap: the program passes 20 of 20 times,
and a planted race between two such functions is reported 20 of 20 times. The crash in CI left no stack, so the same cause is likely, not proven.
