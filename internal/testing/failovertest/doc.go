// Package failovertest bounds, on the simulated clock, how long the failure of one node delays or refuses requests.
package failovertest
