//go:build libav

package main

/*
#define _GNU_SOURCE
#include <errno.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#if defined(__x86_64__)
#define NATIVE AUDIT_ARCH_X86_64
#elif defined(__aarch64__)
#define NATIVE AUDIT_ARCH_AARCH64
#endif

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define REFUSE(code) BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | code)
#define DENY(call) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_##call, 0, 1), REFUSE(EACCES)

static void filter_calls(void) {
#ifdef NATIVE
	struct sock_filter rules[] = {
		LOAD(arch), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, NATIVE, 1, 0), REFUSE(ENOSYS),
		// From 424 on are the calls since Linux 5.1, such as openat2 and io_uring's, and all of x32.
		// A C library does without those that are missing.
		LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 424, 0, 1), REFUSE(ENOSYS),
		DENY(openat), DENY(open_by_handle_at), DENY(execve), DENY(execveat), DENY(socket), DENY(socketpair),
		DENY(ptrace), DENY(process_vm_readv), DENY(process_vm_writev),
		DENY(truncate), DENY(unlinkat), DENY(renameat), DENY(renameat2), DENY(linkat), DENY(symlinkat),
		DENY(mkdirat), DENY(mknodat), DENY(fchmodat),
#ifdef __x86_64__
		DENY(open), DENY(creat), DENY(unlink), DENY(rmdir), DENY(rename), DENY(link), DENY(symlink),
		DENY(mkdir), DENY(mknod), DENY(chmod),
#endif
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	};
	struct sock_fprog program = {sizeof rules / sizeof *rules, rules};
	if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0)
		syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program);
#endif
}
*/
import "C"

// filterCalls stands in for Landlock. It refuses every thread the system calls that open or change a file, make
// a socket, start a program or read another process. It does nothing where the kernel has no seccomp either.
func filterCalls() { C.filter_calls() }
