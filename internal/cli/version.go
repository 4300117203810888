package cli

import (
	"crypto/sha256"
	"debug/elf"
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// release is the release that this source is, or is to become.
const release = "0.5.0"

// version is set in a release build.
var version string

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print this program's release and formats", Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "wick version %s\ncluster version %d, recipe %d\n", describeVersion(), member.Newest, recipe.Version)
		},
	}
}

// describeVersion names the release, and the build too unless it is the release's own.
func describeVersion() string {
	build := buildVersion()
	isTagged := strings.HasPrefix(build, "v") && !strings.ContainsAny(build, "-+")
	if version != "" || isTagged {
		return build
	}
	return fmt.Sprintf("%s (build %s)", release, build)
}

// buildVersion is the release, or the commit that Go stamps into a checkout's build. Where that is
// turned off, as by "go run" or -buildvcs=false, it still tells one build from another.
func buildVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && strings.HasPrefix(info.Main.Version, "v") {
		return info.Main.Version
	}
	if program, err := elf.Open("/proc/self/exe"); err == nil {
		defer program.Close()
		if note := program.Section(".note.go.buildid"); note != nil {
			id, _ := note.Data() // it only names the build
			return fmt.Sprintf("devel-%.6x", sha256.Sum256(id))
		}
	}
	return "devel"
}
