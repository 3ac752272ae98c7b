package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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

// The arguments are checked before a command runs, so the two values need only parse.
func TestEveryFlagAddsUpOrRefusesASecondValue(t *testing.T) {
	valuePairs := [][2]string{{"true", "false"}, {"1", "2"}, {"1s", "2s"}, {"1d", "2d"}, {"01", "02"}, {"newest", "oldest"}, {"info", "warn"}, {"voter", "storage"}}
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		for _, child := range command.Commands() {
			checkCommand(child)
		}
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if _, isList := flag.Value.(pflag.SliceValue); isList || command.HasSubCommands() {
				return
			}
			index := slices.IndexFunc(valuePairs, func(pair [2]string) bool { return flag.Value.Set(pair[0]) == nil && flag.Value.Set(pair[1]) == nil })
			if index < 0 {
				t.Fatalf("no pair of values parses for --%s of %s", flag.Name, command.CommandPath())
			}
			commandLine := fmt.Sprintf("%s --%s=%s --%[2]s=%[4]s extra extra extra", command.CommandPath(), flag.Name, valuePairs[index][0], valuePairs[index][1])
			result := runCommand(t, strings.Fields(commandLine)[1:]...)
			result.requireExitCode(exitUsage)
			requireContains(t, result.stdout+result.stderr, "--"+flag.Name+" is repeated")
		})
	}
	checkCommand(new(invocation).newRootCommand())

	prefix := getNamespace(t) + "/"
	runCommand(t, "--timeout", "5s", "ls", prefix, "--timeout", "6s", "--json").requireError(2, "usage", "--timeout is repeated")
	runCommand(t, "ls", prefix, "-r", "--recursive=false", "--json").requireError(2, "usage", "--recursive is repeated")
	runCommand(t, "--json", "ls", prefix, "--json", "--timeout", "5s", "--timeout=5s").requireExitCode(0)
	runCommandWithInput(t, "", "put", prefix+"a", "-", "--metadata", "first=1", "--metadata", "second=2").requireExitCode(0)
	requireContains(t, runCommand(t, "stat", prefix+"a", "--json").stdout, `"first":"1","second":"2"`)
}
