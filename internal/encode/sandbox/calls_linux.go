package sandbox

import (
	"os"
	"runtime"
	"strings"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"
)

// call is a system call that is allowed, if its arguments meet all of the conditions.
type call struct {
	name       string
	conditions []seccomp.Condition
}

// calls allows each of a list of names, with the same conditions.
func calls(names string, conditions ...seccomp.Condition) []call {
	var list []call
	for name := range strings.FieldsSeq(names) {
		list = append(list, call{name, conditions})
	}
	return list
}

func equals(argument uint32, value int) seccomp.Condition {
	return seccomp.Condition{Argument: argument, Operation: seccomp.Equal, Value: uint64(value)}
}

func lacks(argument uint32, bits uint64) seccomp.Condition {
	return seccomp.Condition{Argument: argument, Operation: seccomp.BitsNotSet, Value: bits}
}

// computing is what Go and a C library need for memory, threads, time and open pipes. None of it reaches a file
// by its name, a socket or another process.
func computing() []call {
	list := calls(`
		read readv pread64 write writev lseek close close_range fstat newfstatat statx dup dup2 dup3 pipe pipe2
		poll ppoll select pselect6 epoll_create1 epoll_ctl epoll_wait epoll_pwait epoll_pwait2 eventfd2
		brk mmap mremap munmap mprotect madvise mincore membarrier get_mempolicy set_mempolicy mbind
		clone clone3 futex futex_waitv set_robust_list set_tid_address rseq arch_prctl prctl exit exit_group
		sched_yield sched_getaffinity sched_getparam sched_getscheduler sched_get_priority_min sched_get_priority_max
		rt_sigaction rt_sigprocmask rt_sigreturn rt_sigsuspend rt_sigtimedwait sigaltstack restart_syscall
		clock_gettime clock_getres clock_nanosleep nanosleep gettimeofday time times
		getpid getppid gettid getpgrp getuid geteuid getgid getegid getpriority getrlimit getrusage getcpu
		getrandom sysinfo uname`)
	list = append(list, calls("kill tgkill", equals(0, os.Getpid()))...)
	for _, command := range []int{unix.F_GETFD, unix.F_SETFD, unix.F_GETFL, unix.F_SETFL, unix.F_DUPFD, unix.F_DUPFD_CLOEXEC} {
		list = append(list, calls("fcntl", equals(1, command))...)
	}
	return list
}

// loading is what a program needs to start, perhaps through a script, and to confine itself further.
func loading() []call {
	const writing = unix.O_WRONLY | unix.O_RDWR | unix.O_CREAT | unix.O_TRUNC
	list := calls(`
		execve fork vfork wait4 waitid getcwd stat lstat statfs fstatfs access faccessat faccessat2
		readlink readlinkat getdents64 setrlimit
		seccomp landlock_create_ruleset landlock_add_rule landlock_restrict_self`)
	list = append(list, calls("open", lacks(1, writing))...)
	list = append(list, calls("openat", lacks(2, writing))...)
	return append(list, calls("prlimit64", equals(0, 0))...) // of its own process
}

// connecting is what a client of plain TCP needs. Landlock checks the port in connect, so the ways around that
// call are left out: other protocols, and TCP Fast Open.
func connecting() []call {
	list := calls("connect getsockopt setsockopt getsockname getpeername recvfrom shutdown")
	list = append(list, calls("sendto", lacks(3, unix.MSG_FASTOPEN))...)
	for _, kind := range []int{unix.SOCK_STREAM, unix.SOCK_STREAM | unix.SOCK_CLOEXEC} {
		list = append(list, calls("socket", equals(0, unix.AF_INET), equals(1, kind), equals(2, unix.IPPROTO_TCP))...)
	}
	return list
}

// hasSeccomp reports whether a filter can be set. The lists above are for 64-bit processors.
func hasSeccomp() bool {
	listed := runtime.GOARCH == "amd64" || runtime.GOARCH == "arm64"
	return listed && seccomp.Supported()
}

// allowOnly makes every other system call fail with EPERM, in all threads and in the programs that they start.
func allowOnly(allowed []call) error {
	if !hasSeccomp() {
		return nil
	}
	processor, err := arch.GetInfo("")
	if err != nil {
		return err
	}
	group := seccomp.SyscallGroup{Action: seccomp.ActionAllow}
	for _, c := range allowed {
		if _, exists := processor.SyscallNames[c.name]; !exists { // arm64 lacks the oldest calls
			continue
		}
		if len(c.conditions) == 0 {
			group.Names = append(group.Names, c.name)
		} else {
			group.NamesWithCondtions = append(group.NamesWithCondtions, seccomp.NameWithConditions{Name: c.name, Conditions: c.conditions})
		}
	}
	return seccomp.LoadFilter(seccomp.Filter{
		NoNewPrivs: true,
		Flag:       seccomp.FilterFlagTSync,
		Policy:     seccomp.Policy{DefaultAction: seccomp.ActionErrno, Syscalls: []seccomp.SyscallGroup{group}},
	})
}
