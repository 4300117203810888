package source

import (
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

func changeTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
}

// mountPoints asks the kernel's table, which answers even for a mount that hangs.
func mountPoints() (points []string) {
	mounts, _ := procfs.GetMounts() // without the table, all files count as one mount
	for _, m := range mounts {
		points = append(points, unescapeMount.Replace(m.MountPoint))
	}
	return points
}

var unescapeMount = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)
