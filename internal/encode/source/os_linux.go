package source

import (
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func changeTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix())
}

// birthTime is zero on a filesystem that keeps none.
func birthTime(path string) time.Time {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat)
	if err != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
}

func bootTime() time.Time {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // it fails only for a bad pointer
	return time.Now().Add(-time.Duration(system.Uptime) * time.Second)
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
