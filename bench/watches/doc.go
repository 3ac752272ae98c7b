// Command watches measures what idle and resumed watches cost a node and its other clients. It starts
// three node processes on loopback, and sends all calls to the first.
package main
