// Package tracingtest checks on a whole cluster that traces name the stage and the node of a delay. It has no other code.
package tracingtest
