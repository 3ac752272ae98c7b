package cli

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire"
)

// An unset shell variable yields an empty value, which as a prefix is the whole store, and as a key file or digest
// turns a safeguard off. Every empty argument and flag is therefore a usage error, unless it is declared here.

const (
	// emptyArgumentAnnotation holds the name of the positional argument of a command that may be empty.
	emptyArgumentAnnotation = "empty-argument"
	wholeStoreFlagName      = "all"
)

// emptiableFlags have an empty default that is harmless, so templates pass it.
var emptiableFlags = []string{"advertise", "content-type", "description", "host", "join", "principal", "role", "stopped", "zone"}

// acceptEmptyArgument is for a command that destroys nothing with an empty argumentName.
func acceptEmptyArgument(command *cobra.Command, argumentName string) *cobra.Command {
	command.Annotations = map[string]string{emptyArgumentAnnotation: argumentName}
	return command
}

// acceptEmptyFlag is acceptEmptyArgument for a flag that only filters an answer.
func acceptEmptyFlag(flag *pflag.Flag) {
	flag.Annotations = map[string][]string{emptyArgumentAnnotation: {}}
}

// registerWholeStoreFlag adds the flag without which argumentName must not be empty.
func registerWholeStoreFlag(command *cobra.Command, argumentName string) *bool {
	isAllowed := command.Flags().Bool(wholeStoreFlagName, false, "allow an empty "+argumentName+", which is the whole store")
	command.Flags().Lookup(wholeStoreFlagName).Annotations = map[string][]string{emptyArgumentAnnotation: {argumentName}}
	return isAllowed
}

func listWholeStoreOptions(isAllowed bool) []quire.TransferOption {
	if isAllowed {
		return []quire.TransferOption{quire.AllowWholeStore()}
	}
	return nil
}

func newWholeStoreError(argumentName string) error {
	return newUsageError("%s is empty, which is the whole store; name a directory, or add --%s to confirm", argumentName, wholeStoreFlagName)
}

// guardEmptyValues adds checkEmptyValues to the argument validation of every leaf command under parent.
func guardEmptyValues(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if guardEmptyValues(command); !command.HasSubCommands() {
			command.Args = cobra.MatchAll(command.Args, checkEmptyValues)
		}
	}
}

func checkEmptyValues(command *cobra.Command, args []string) (err error) {
	words := strings.Fields(command.Use)
	for index, value := range args {
		if value == "" {
			err = cmp.Or(err, checkEmptyArgument(command, strings.Trim(words[min(index+1, len(words)-1)], "[].")))
		}
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		list, isList := flag.Value.(pflag.SliceValue)
		isEmpty := flag.Value.Type() == "string" && flag.Value.String() == "" || isList && len(list.GetSlice()) == 0
		if isEmpty && flag.Annotations[emptyArgumentAnnotation] == nil && !slices.Contains(emptiableFlags, flag.Name) {
			err = cmp.Or(err, newUsageError("--%s is empty; give it a value, or omit it", flag.Name))
		}
	})
	return err
}

func checkEmptyArgument(command *cobra.Command, name string) error {
	switch flag := command.Flags().Lookup(wholeStoreFlagName); {
	case command.Annotations[emptyArgumentAnnotation] == name:
		return nil
	case flag == nil || !slices.Contains(flag.Annotations[emptyArgumentAnnotation], name):
		return newUsageError("%s is empty", name)
	case flag.Value.String() != "true":
		return newWholeStoreError(name)
	}
	return nil
}
