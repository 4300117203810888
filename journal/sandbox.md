# Confining every encoder

## The problem
`wick-encoder` used Landlock where the kernel had it, and a seccomp filter only where it did not. Landlock ignores `chmod`, and ignores `truncate` before Linux 6.2, which includes Debian 12's kernel. So a decoder that a file took over could empty the ledger. An encoder kept from 0.2, and the `ffmpeg` of 0.1's titles, had no confinement at all.

## Which calls
The old filter listed what was refused, and missed `chown`, `utimes`, `setxattr` and `kill`. A list of refusals stays one call behind, so the filter now lists what is allowed. The fear was that such a list differs with each C library. It is therefore generous with calls that touch only the process itself, and a refused call fails with `EPERM` and kills nothing. It was run only on amd64, with glibc 2.36.

## Programs that don't confine themselves
| option | verdict |
|---|---|
| Confine one thread of the node, and fork from it. | Not built. The child would share a Landlock domain with a thread of the node, and the filter could not know the child's process id, which it needs to allow signals to itself alone. |
| Seccomp's user notification: allow everything until the program greets its node, and then close the listener. | Not built. It needs no list of folders and no Landlock. But a process can have only one listener, which some container runtimes take, and `ffmpeg` has no greeting. |
| Start the node's own program again as a launcher, which confines itself and then executes the encoder. | Chosen. |

The launcher must leave readable whatever the program loads, so a script that runs something outside the listed folders fails. To keep that from touching today's encoder, its greeting says that it has confined itself. A program whose greeting does not is ended before it sees any source, and is started in the sandbox from then on.

## Kernels without Landlock
Seccomp can't see a path or an address. So without Landlock an old program could read files, and before Linux 6.7 `ffmpeg` could connect to any port.

| option | verdict |
|---|---|
| Refuse to run the program there. | Not built. Old titles would stop playing on Debian 12. |
| A user namespace with only the libraries mounted. | Not built. Containers often forbid one, and with a network namespace too `ffmpeg` could not reach its source. |
| User notification, with a broker in the node that opens and connects for the program. | Chosen, and used only for the calls that Landlock leaves unchecked. Letting a checked call go on would be simpler, but a second thread could change its path meanwhile. |

## What remains
The broker needs Linux 5.9, the process's only listener, and leave to read its child's memory. Without those, an old program at first ran unconfined, as it had before. It is now not started: its titles' saved segments play on, and their health names `--replace --reencode`.
