package cli

import "testing"

func TestQuotaAndUsageCommands(t *testing.T) {
	prefix := getNamespace(t)
	putText(t, prefix+"/a", "12345")
	runJSON(t, "quota", "set", prefix, "--bytes", "2KiB", "--objects", "1")
	requireContains(t, runCommand(t, "usage", prefix, "--json").stdout, `"bytes":5,"object_count":1,"history_bytes":0`, `"max_bytes":2048`)
	requireContains(t, runCommand(t, "quota", "list", prefix).stdout, "2048", prefix+"/")
	runCommand(t, "cp", prefix+"/a", prefix+"/b", "--json").requireError(4, "quota_exceeded", "1 objects")
	runCommand(t, "quota", "set", prefix, "--json").requireError(2, "usage", "--bytes")
	runCommand(t, "quota", "set", prefix, "--bytes", "-1", "--json").requireError(2, "usage", "--bytes")
	runJSON(t, "quota", "remove", prefix)
	runJSON(t, "cp", prefix+"/a", prefix+"/b")
}
