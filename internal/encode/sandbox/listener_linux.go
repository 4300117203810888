package sandbox

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/sys/unix"
)

// listener is the descriptor through which seccomp hands over system calls. See seccomp_unotify(2).
type listener int

// request is the kernel's struct seccomp_notif.
type request struct {
	id     uint64
	thread uint32
	_      uint32
	call   int32
	_      uint32
	_      uint64
	args   [6]uint64
}

// response is struct seccomp_notif_resp.
type response struct {
	request uint64
	result  int64
	_       [2]uint32
}

// descriptor is struct seccomp_notif_addfd.
type descriptor struct {
	request                         uint64
	flags, own, replaces, openFlags uint32
}

// delegate has the broker at a socket make some calls for this thread, and for the program that it becomes.
// It fails where no broker can work, or a container's runtime has taken the only listener.
func delegate(socket int, names []string) error {
	if len(names) == 0 {
		return nil
	}
	if !hasSeccomp() || !brokerCanWork() {
		return errUnconfined
	}
	processor, err := arch.GetInfo("")
	if err != nil {
		return err
	}
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	for _, name := range names {
		if number, exists := processor.SyscallNames[name]; exists {
			filter = append(filter,
				unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(number), Jf: 1},
				unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
		}
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}) // allowOnly overrules it
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	l, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(program)))
	if errno == 0 {
		return unix.Sendmsg(socket, []byte{0}, unix.UnixRights(int(l)), nil, 0) // exec closes this process's copy
	}
	return errUnconfined
}

var errUnconfined = errors.New(`this kernel has neither Landlock nor a free seccomp listener to confine so old an encoder: ` +
	`upgrade Linux, or import its titles with "--replace --reencode"`)

// brokerCanWork reports whether a parent may read its child's memory, and give it descriptors, as from Linux 5.9.
func brokerCanWork() bool {
	scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope") // a kernel without Yama sets no limit
	if len(scope) > 0 && scope[0] > '1' {
		return false
	}
	var system unix.Utsname
	var major, minor int
	_ = unix.Uname(&system) // a version that can't be read counts as old
	_, _ = fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	return slices.Compare([]int{major, minor}, []int{5, 9}) >= 0
}

// receiveListener closes the socket. It reports false if the launcher has sent nothing.
func receiveListener(socket int) (listener, bool) {
	defer unix.Close(socket)
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return 0, false
	}
	messages, err := unix.ParseSocketControlMessage(control[:size])
	if err != nil || len(messages) == 0 {
		return 0, false
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(descriptors) == 0 {
		return 0, false
	}
	return listener(descriptors[0]), true
}

// requests yields each call, until no process is left that could make one.
func (l listener) requests(yield func(*request) bool) {
	for {
		waiting := []unix.PollFd{{Fd: int32(l), Events: unix.POLLIN}}
		_, err := unix.Poll(waiting, -1)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil || waiting[0].Revents&unix.POLLHUP != 0 {
			return
		}
		if waiting[0].Revents&unix.POLLIN == 0 {
			continue
		}
		r := new(request)
		_, err = l.control(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(r)) // it fails if a signal has cancelled the call
		if err == nil && !yield(r) {
			return
		}
	}
}

func (l listener) reply(r *request, result int) {
	_, _ = l.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response{request: r.id, result: int64(result)})) // as above
}

// give copies a descriptor into the caller's process, and returns its number there.
func (l listener) give(d descriptor) (int, error) {
	return l.control(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&d))
}

func (l listener) control(operation uintptr, argument unsafe.Pointer) (int, error) {
	for {
		result, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(l), operation, uintptr(argument))
		if errno == 0 {
			return int(result), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// memory gives as much of the caller's as can be read.
func (r *request) memory(address uint64, size int) []byte {
	file, err := os.Open(fmt.Sprintf("/proc/%d/mem", r.thread))
	if err != nil {
		return nil
	}
	defer file.Close()
	content := make([]byte, size)
	n, _ := file.ReadAt(content, int64(address)) // a path may lie at the end of its mapping
	return content[:n]
}
