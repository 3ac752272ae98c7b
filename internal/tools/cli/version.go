package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/base/release"
)

// buildJSON is the output of version. `version` is not a field, because it is a number elsewhere.
type buildJSON struct {
	// Release is a tag, a pseudo-version that names the commit, or "(devel)".
	Release   string `json:"release"`
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func describeBuild() buildJSON {
	build := buildJSON{Release: release.GetSupport().Release, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				build.Commit = setting.Value
			}
		}
	}
	return build
}

func (inv *invocation) newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Show the release of this program",
		Args:  expectArguments(),
		RunE: func(*cobra.Command, []string) error {
			build := describeBuild()
			return inv.printResult(build, "quire %s %s %s", build.Release, build.GoVersion, build.Platform)
		},
	}
	command.Flags().AddFlag(inv.clientFlagSet.Lookup("json"))
	return command
}
