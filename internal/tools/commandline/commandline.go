// Package commandline has the checks that every program applies to its arguments before it acts:
//   - A flag that holds one value is not given two different ones, of which the parser would keep only the last.
//   - A local path is no URL or HOST:PATH. A command declares one by naming its argument or flag value FILE, DIR or DIRECTORY in its usage text.
package commandline

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire/internal/tools/localpath"
)

const repeatableAnnotation = "repeatable"

// AllowRepetition declares that flag keeps all of its values. A pflag.SliceValue needs no declaration.
func AllowRepetition(flag *pflag.Flag) {
	flag.Annotations = map[string][]string{repeatableAnnotation: {}}
}

// CheckFlags checks flags, which has parsed arguments.
func CheckFlags(flags *pflag.FlagSet, arguments []string) error {
	err := checkRepetitions(flags, arguments)
	flags.VisitAll(func(flag *pflag.Flag) {
		if name, _ := pflag.UnquoteUsage(flag); isPathName(name) {
			err = cmp.Or(err, localpath.CheckPath("--"+flag.Name, flag.Value.String()))
		}
	})
	return err
}

// checkRepetitions parses arguments again, without setting a flag. The error omits the values, which may be secrets.
func checkRepetitions(flags *pflag.FlagSet, arguments []string) (err error) {
	parser, firstValues := pflag.NewFlagSet("", pflag.ContinueOnError), map[*pflag.Flag]string{}
	parser.AddFlagSet(flags)
	parseErr := parser.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if first, isRepeated := firstValues[flag]; !isRepeated {
			firstValues[flag] = value
		} else if value != first && !isList && flag.Annotations[repeatableAnnotation] == nil {
			err = cmp.Or(err, fmt.Errorf("--%s is repeated with different values, and takes only one", flag.Name))
		}
		return nil
	})
	return cmp.Or(err, parseErr)
}

// GuardCommands adds the checks to every leaf command under root, and makes root execute arguments.
func GuardCommands(root *cobra.Command, arguments []string) {
	root.SetArgs(append([]string{}, arguments...)) // Cobra replaces nil by os.Args.
	guardLeaves(root, func(command *cobra.Command, positionalArguments []string) error {
		return cmp.Or(CheckFlags(command.Flags(), arguments), checkPositionalPaths(command, positionalArguments))
	})
}

func guardLeaves(parent *cobra.Command, check cobra.PositionalArgs) {
	for _, command := range parent.Commands() {
		if guardLeaves(command, check); command.HasSubCommands() {
			continue
		}
		if command.Args == nil {
			command.Args = cobra.ArbitraryArgs
		}
		command.Args = cobra.MatchAll(check, command.Args)
	}
}

func isPathName(name string) bool { return name == "FILE" || name == "DIR" || name == "DIRECTORY" }

func checkPositionalPaths(command *cobra.Command, values []string) (err error) {
	words := strings.Fields(command.Use)
	for index, value := range values {
		// The last name may be repeated, as in "FILE...".
		if name := strings.Trim(words[min(index+1, len(words)-1)], "[]."); isPathName(name) {
			err = cmp.Or(err, localpath.CheckPath(name, value))
		}
	}
	return err
}
