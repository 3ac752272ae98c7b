// Package distribution provides the samplers of the benchmark.
//
// Every sampler is immutable after construction, draws in constant time and takes its randomness
// from the caller, so one sampler serves many goroutines and equal seeds give equal draws.
package distribution
