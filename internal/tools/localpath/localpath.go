// Package localpath keeps a command from taking a URL or HOST:PATH for a relative path, and writing to "./s3:/bucket".
package localpath

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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
