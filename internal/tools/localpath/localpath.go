// Package localpath keeps a command from taking a URL or HOST:PATH for a relative path, and writing to "./s3:/bucket".
// A command declares a local path by naming its argument or flag value FILE, DIR or DIRECTORY in its usage text.
package localpath

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	// remotePattern matches a URL, HOST:PATH of scp and rsync, REMOTE:PATH of rclone, and a UNC path.
	remotePattern = regexp.MustCompile(`^([^/]*:|\\\\)`)
	// timePattern matches the time of day in a name such as "backup-2027-01-09T07:30:00+01:00".
	timePattern = regexp.MustCompile(`(^|[T _+-])\d\d(:\d\d){1,2}`)
)

// IsRemote reports whether value has the syntax of a location on another machine, and is not an existing local file.
// An existing directory is no exception, because an earlier release may have created it by mistake.
func IsRemote(value string) bool {
	if filepath.IsAbs(value) || !remotePattern.MatchString(timePattern.ReplaceAllString(value, "")) {
		return false
	}
	info, err := os.Stat(value)
	return err != nil || info.IsDir()
}

// CheckPath returns an error that names parameter if IsRemote(value). The error omits value, which may have a password.
func CheckPath(parameter, value string) error {
	if IsRemote(value) {
		return fmt.Errorf("%s must be a local path, not a URL, HOST:PATH or UNC path; prefix a local path of that name with ./", parameter)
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
