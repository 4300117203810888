// Package sandbox confines the processes that decode sources.
//
// A source is untrusted, and a decoder is a large C program, so a crafted file may take one over. It runs as the
// node's user, who can read the cluster's secret and rewrite the ledger. Two layers stand in its way, and both
// are always used, since each has gaps. Landlock knows paths and ports, but ignores chmod, and truncate before
// Linux 6.2. Seccomp stops any system call, but can't see a path or an address.
//
// wick-encoder reads its source through a pipe, so once its libraries are loaded it calls Enter, and has no files
// at all. An older encoder, and ffmpeg, are started through Command. They can still read the system's programs
// and libraries, and their own, since they have yet to load them.
package sandbox

// Support says which of the two layers a kernel has.
type Support struct{ Landlock, Seccomp bool }
