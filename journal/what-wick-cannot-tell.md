# What wick can't tell

Some leaks stay open because two cases that need different answers look the same to wick. Each has a test that is expected to fail. The options below were weighed by reading the code, the manual and the tests. None was built, except where it says so.

| leak | looks just like | the safe side, and why it was not taken |
|---|---|---|
| A restricted film's file is renamed and edited. | A new film. Its place and its hashes are both new. | A hash of the packets would see through a changed tag, but no new export, and deleted titles have none. A likeness of pictures would also catch trailers, and episodes with one opening. To be safe, a folder could air nothing. |
| A film that was deleted before version 7 gets another file name. | A new film. The ledger has only an id and some tracks' names. | Matching those names [was built](one-identity-for-a-file.md#what-remains), and failed, since they cover the old recipe too. The end of the id now catches a renamed folder. |
| Two new copies in one import get two titles, and one is restricted. | Two titles that were meant, such as one master with two sets of subtitles, or a trial library made of one clip. | Passing one over makes its id depend on which was read first, so an import after a recovery could lose a title whose URLs are in use. Restricting both takes down a title that nobody named, and deleting a spare would delete the film. The import lists both titles, and the status names the open one. This is a choice, and no proof. |
| A tunnel passes a request on unchanged. | A local player: the same bytes, from the same address. | Only signing every URL is safe, which is `--signed`. As a default it would end the manual's first example, and its SSH tunnel. Comparing the port in `Host` stops only honest viewers. A tunnel under a public name is refused already, unless its viewer forges `Host`. |
| Every disk goes back to a snapshot of its blocks, and a webhook's receiver is not corrected. | A power cut at the moment of the snapshot. | Telling every title again after each full restart would give receivers new events for nothing, and still could not name a title that no disk remembers. |
| A removed machine's folder keeps secrets. | Any member's folder. It must have them to serve, and to start after a power cut with nobody at hand. | Nothing reaches a disk that is gone, so only new secrets help. Sources' passwords, receivers' secrets and licences belong to other systems, where wick can't change them. |
| A worker saves false bytes. | An honest encode, until somebody repeats it. | A member would have to repeat every encode, and workers would add nothing. A sample that members choose would find a steady liar, but not one false segment. The guarantees assume that nodes don't lie. |
| A URL outlives the revoked token that signed it. | Any other URL, since it names no token. | Rotating the key at each revocation stops every viewer. A signing key for each token would work. It needs a new kind of key in the ledger, its merges and its backups, and was not tried. |
