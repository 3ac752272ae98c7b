// Command watches measures what idle and resumed watches cost a node and its other clients. It starts
// three node processes on loopback, and sends its calls to the first. Gets through the second, which holds
// no watch, are a control for the noise of the machine.
package main
