// Package usageservice implements the public UsageService. It has no state: the shard replicas sum the usage, and
// a quota is a hidden object, which package quota enforces.
package usageservice
