// Package admissionmetrics exports the state of admission queues. It is apart from package admission
// so that the Go client does not depend on Prometheus.
package admissionmetrics
