package cli

import (
	"fmt"
	"testing"
)

func TestBatchedMoveAndRemove(t *testing.T) {
	prefix := getNamespace(t) + "/"
	putText(t, prefix+"from/a", "a")
	putText(t, prefix+"from/d/b", "b")
	putText(t, prefix+"to/a", "occupied")
	move := []string{"mv", "--recursive", "--batched", "--json", prefix + "from"}
	runCommand(t, "rm", "--batched", prefix, "--json").requireError(2, "usage", "--recursive")
	runCommand(t, append(move, prefix+"from/d")...).requireError(4, "invalid_argument", "contains the other")
	runCommand(t, append(move, prefix+"to")...).requireError(4, "already_exists")
	for _, expected := range []int{2, 0} {
		requireEqual(t, "object_count", runJSON(t, append(move, prefix+"to", "--overwrite")...).ObjectCount, expected)
	}
	requireEqual(t, "keys", listKeys(t, prefix), "to/a to/d/b")
	requireEqual(t, "object_count", runJSON(t, "rm", "-r", "--batched", prefix+"to").ObjectCount, 2)
	runCommand(t, append(move, prefix+"to")...).requireError(4, "not_found")
}

func TestPartialBatchedMoveDoesNotExitAsARefusal(t *testing.T) {
	prefix := getNamespace(t) + "/"
	putText(t, prefix+"from/a", "")
	// Each round doubles the objects.
	for round := range 11 {
		runJSON(t, "cp", "--recursive", prefix+"from", prefix+"copy")
		runJSON(t, "mv", "--recursive", prefix+"copy", fmt.Sprint(prefix, "from/", round))
	}
	putText(t, prefix+"from/z", "")
	putText(t, prefix+"to/z", "occupied")
	runCommand(t, "mv", "--recursive", "--batched", "--json", prefix+"from", prefix+"to").requireError(exitFailure, "already_exists")
}

func TestBatchedMoveOfAnAbsentSourceFails(t *testing.T) {
	prefix := getNamespace(t) + "/"
	putText(t, prefix+"inbox/a", "a")
	putText(t, prefix+"archive/b", "b")
	runCommand(t, "mv", "--recursive", "--batched", "--json", prefix+"inbxo", prefix+"archive").requireError(4, "not_found")
}
