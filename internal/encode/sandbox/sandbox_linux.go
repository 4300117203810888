package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/landlock-lsm/go-landlock/landlock"
	llsyscall "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

// Supported says which layers this kernel has. A container may hide either.
func Supported() Support {
	_, err := llsyscall.LandlockGetABIVersion()
	return Support{Landlock: err == nil, Seccomp: hasSeccomp()}
}

// Enter confines every thread of this process to the descriptors that it already has.
func Enter() error {
	if err := landlock.V11.BestEffort().Restrict(); err != nil {
		return err
	}
	return allowOnly(computing())
}

// launcher is the name under which this program is started to confine itself, and then to become another.
// Go can run no code between fork and exec, so that takes a process of its own.
const launcher = "wick-sandbox"

// Command changes a command so that it runs confined. It may connect to the given TCP port, unless that is 0.
// It adds one to the command's ExtraFiles, which the caller closes after the start.
func Command(cmd *exec.Cmd, port uint16) {
	socket, err := startBroker(cmd.Path, port)
	if err != nil {
		cmd.Err = err
		return
	}
	const firstExtraFile = 3
	portAndSocket := fmt.Sprint(port, firstExtraFile+len(cmd.ExtraFiles))
	cmd.ExtraFiles = append(cmd.ExtraFiles, socket)
	cmd.Args = append([]string{launcher, portAndSocket, cmd.Path}, cmd.Args[1:]...)
	cmd.Path = "/proc/self/exe" // still this program after an upgrade has replaced its file
}

// The launcher runs before main, so that it works in any program that calls Command.
func init() {
	if len(os.Args) < 3 || os.Args[0] != launcher {
		return
	}
	var port uint16
	var socket int
	_, err := fmt.Sscan(os.Args[1], &port, &socket)
	if err == nil {
		err = become(os.Args[2:], port, socket)
	}
	fmt.Fprintf(os.Stderr, "start %s in a sandbox: %v\n", os.Args[2], err)
	os.Exit(1)
}

// become confines this thread, and replaces the process with a program. It returns only if that fails.
func become(argv []string, port uint16, brokerSocket int) error {
	runtime.LockOSThread()
	unix.CloseOnExec(brokerSocket)
	folders, files := readableBy(argv[0])
	rules := []landlock.Rule{landlock.RODirs(folders...).IgnoreIfMissing(), landlock.ROFiles(files...).IgnoreIfMissing()}
	calls := append(computing(), loading()...)
	if port != 0 {
		rules = append(rules, landlock.ConnectTCP(port))
		calls = append(calls, connecting()...)
	}
	if err := delegate(brokerSocket, beyondLandlock(port != 0)); err != nil {
		return err
	}
	if err := restrictThread(rules); err != nil {
		return err
	}
	if err := allowOnly(calls); err != nil {
		return err
	}
	return unix.Exec(argv[0], argv, os.Environ())
}

// beyondLandlock names the calls that this kernel's Landlock does not check. A program with no port can't connect at all.
func beyondLandlock(connects bool) []string {
	const firstWithPorts = 4
	version, err := llsyscall.LandlockGetABIVersion()
	switch {
	case err != nil:
		return []string{"open", "openat", "connect"}
	case connects && version < firstWithPorts:
		return []string{"connect"}
	}
	return nil
}

// readableBy lists what a program needs to load, some of which may not exist.
func readableBy(program string) (folders, files []string) {
	folders = slices.Concat(libraryFolders(program), systemFolders)
	if target, err := filepath.EvalSymlinks(program); err == nil {
		folders = append(folders, libraryFolders(target)...)
	}
	return folders, []string{program, "/etc/ld.so.cache", "/dev/null", "/dev/urandom"}
}

const ownProcess = "/proc/self"

// systemFolders hold programs, libraries and what a process learns of itself, and no data.
var systemFolders = []string{
	"/bin", "/lib", "/lib64", "/usr/bin", "/usr/lib", "/usr/lib64", "/usr/libexec",
	"/usr/local/bin", "/usr/local/lib", "/usr/local/lib64", "/nix/store",
	ownProcess, "/sys/devices/system/cpu",
}

// libraryFolders are where a program that was installed apart from the system has its parts. `wick-encoder keep`
// puts them in lib beside the program, and an installation under a prefix has them in PREFIX/lib.
func libraryFolders(program string) []string {
	prefix := filepath.Dir(program)
	if filepath.Base(prefix) == "bin" {
		prefix = filepath.Dir(prefix)
	}
	folders := []string{filepath.Join(prefix, "bin"), filepath.Join(prefix, "lib"), filepath.Join(prefix, "lib64")}
	for _, folder := range filepath.SplitList(os.Getenv("LD_LIBRARY_PATH")) {
		if filepath.IsAbs(folder) {
			folders = append(folders, folder)
		}
	}
	return folders
}

// restrictThread applies Landlock's rules to the calling thread, which is the only one that outlives exec.
func restrictThread(rules []landlock.Rule) error {
	ruleset, flags, err := landlock.V11.BestEffort().NewRulesetFD(rules...)
	if err != nil || ruleset < 0 {
		return err
	}
	defer unix.Close(ruleset)
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	return llsyscall.LandlockRestrictSelf(ruleset, flags)
}
