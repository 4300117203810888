package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"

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
func Command(cmd *exec.Cmd, port uint16) {
	cmd.Args = append([]string{launcher, strconv.Itoa(int(port)), cmd.Path}, cmd.Args[1:]...)
	cmd.Path = "/proc/self/exe" // still this program after an upgrade has replaced its file
}

// The launcher runs before main, so that it works in any program that calls Command.
func init() {
	if len(os.Args) < 3 || os.Args[0] != launcher {
		return
	}
	port, err := strconv.ParseUint(os.Args[1], 10, 16)
	if err == nil {
		err = become(os.Args[2:], uint16(port))
	}
	fmt.Fprintf(os.Stderr, "start %s in a sandbox: %v\n", os.Args[2], err)
	os.Exit(1)
}

// become confines this thread, and replaces the process with a program. It returns only if that fails.
func become(argv []string, port uint16) error {
	runtime.LockOSThread()
	program, err := filepath.EvalSymlinks(argv[0])
	if err != nil {
		return err
	}
	rules := []landlock.Rule{
		landlock.RODirs(libraryFolders(argv[0])...).IgnoreIfMissing(),
		landlock.RODirs(libraryFolders(program)...).IgnoreIfMissing(),
		landlock.RODirs(systemFolders...).IgnoreIfMissing(),
		landlock.ROFiles(program, "/etc/ld.so.cache", "/dev/null", "/dev/urandom").IgnoreIfMissing(),
	}
	calls := append(computing(), loading()...)
	if port != 0 {
		rules = append(rules, landlock.ConnectTCP(port))
		calls = append(calls, connecting()...)
	}
	if err := restrictThread(rules); err != nil {
		return err
	}
	if err := allowOnly(calls); err != nil {
		return err
	}
	return unix.Exec(argv[0], argv, os.Environ())
}

// systemFolders hold programs, libraries and what a process learns of itself, and no data.
var systemFolders = []string{
	"/bin", "/lib", "/lib64", "/usr/bin", "/usr/lib", "/usr/lib64", "/usr/libexec",
	"/usr/local/bin", "/usr/local/lib", "/usr/local/lib64", "/nix/store",
	"/proc/self", "/sys/devices/system/cpu",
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
