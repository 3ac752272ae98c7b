// Package localpath keeps a command from taking a URL for a relative path, and writing to "./s3:/bucket".
// A command declares a local path by naming its argument or flag value FILE, DIR or DIRECTORY in its usage text.
package localpath

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// urlPattern also matches a URL whose slashes a script has merged. A scheme of one letter is a drive.
var urlPattern = regexp.MustCompile(`^\s*[A-Za-z][A-Za-z0-9+.-]+:/`)

// IsURL reports whether value starts with a URL scheme.
func IsURL(value string) bool { return urlPattern.MatchString(value) }

// CheckPath returns an error that names parameter if value is a URL. The error omits the rest of the URL, which may have a password.
func CheckPath(parameter, value string) error {
	if scheme := urlPattern.FindString(value); scheme != "" {
		return fmt.Errorf("%s must be a local path, and %q starts a URL; prefix a local path of that name with ./", parameter, scheme)
	}
	return nil
}

func isPathName(name string) bool { return name == "FILE" || name == "DIR" || name == "DIRECTORY" }

// CheckFlags applies CheckPath to the parsed flags that are local paths.
func CheckFlags(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if name, _ := pflag.UnquoteUsage(flag); isPathName(name) {
			err = cmp.Or(err, CheckPath("--"+flag.Name, flag.Value.String()))
		}
	})
	return err
}

// GuardCommands adds CheckPath to the argument validation of every leaf command under root.
func GuardCommands(root *cobra.Command) {
	for _, command := range root.Commands() {
		if GuardCommands(command); command.HasSubCommands() {
			continue
		}
		if command.Args == nil {
			command.Args = cobra.ArbitraryArgs
		}
		command.Args = cobra.MatchAll(command.Args, checkCommand)
	}
}

func checkCommand(command *cobra.Command, args []string) error {
	err, words := CheckFlags(command.Flags()), strings.Fields(command.Use)
	for index, value := range args {
		// The last name may be repeated, as in "FILE...".
		if name := strings.Trim(words[min(index+1, len(words)-1)], "[]."); isPathName(name) {
			err = cmp.Or(err, CheckPath(name, value))
		}
	}
	return err
}
