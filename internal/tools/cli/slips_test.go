package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEmptyAndAmbiguousArgumentsAreRefused(t *testing.T) {
	prefix := getNamespace(t) + "/"
	putText(t, prefix+"inbox/a", "text")
	for _, test := range []struct{ commandLine, expectedMessage string }{
		{"purge EMPTY --yes", "--all"},
		{"purge " + strings.TrimSuffix(prefix, "/") + " --yes", "--allow-partial-name"},
		{"mv -r " + prefix + "inbox EMPTY", "TO is empty"},
		{"mv -r --batched " + prefix + "inbox EMPTY", "TO is empty"},
		{"cp -r --overwrite " + prefix + "inbox EMPTY", "TO is empty"},
		{"revert -r " + prefix + " --at 1 --into EMPTY", "--into is empty"},
		{"import " + t.TempDir() + " EMPTY", "--all"},
		{"export " + prefix + " EMPTY", "DIRECTORY is empty"},
		{"quota set EMPTY --objects 0", "--all"},
		{"quota remove EMPTY", "--all"},
		{"backup " + t.TempDir() + " --backup-key EMPTY", "--backup-key is empty"},
		{"ls --token-file EMPTY", "--token-file is empty"},
		{"token create --allow EMPTY", "--allow is empty"},
		{"token create --prefix EMPTY", "--prefix is empty"},
		{"retention set " + prefix + " 6m", "minutes or months"},
		{"quota set " + prefix + " --bytes 1,5MB", "comma"},
		{"quota set " + prefix + " --bytes 1.000", "expected a size"},
		{"search prefix " + prefix + " --min-size 1,5MB", "comma"},
	} {
		arguments := strings.Fields(test.commandLine + " --json")
		if index := slices.Index(arguments, "EMPTY"); index >= 0 {
			arguments[index] = ""
		}
		runCommand(t, arguments...).requireError(2, "usage", test.expectedMessage)
	}
	requireEqual(t, "keys", listKeys(t, prefix), "inbox/a")
	runCommand(t, "search", "path", prefix+"*", "--prefix", "").requireExitCode(0)
}

func TestOnlyListedCommandsAcceptAnEmptyArgument(t *testing.T) {
	var names []string
	var collectNames func(*cobra.Command)
	collectNames = func(command *cobra.Command) {
		if command.Annotations[emptyArgumentAnnotation] != "" {
			names = append(names, strings.TrimPrefix(command.CommandPath(), "quire "))
		}
		for _, child := range command.Commands() {
			collectNames(child)
		}
	}
	collectNames((&invocation{}).newRootCommand())
	requireEqual(t, "commands", strings.Join(names, ", "),
		"audit, changes, export, ls, quota list, retention list, retention set, search path, search prefix, search text, usage, watch")
}

func TestByteSizes(t *testing.T) {
	for text, expected := range map[string]int64{"0": 0, "512": 512, "512B": 512, "1.5MB": 1_500_000, "2 TiB": 2 << 40, "20k": 20_000, ".5GB": 500_000_000} {
		size, err := parseByteSize(text)
		requireNoError(t, err)
		requireEqual(t, text, size, expected)
	}
}
