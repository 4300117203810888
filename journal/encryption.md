# Encryption on the way out

## The problem
Licences for films demand DRM, so a service with any could not use wick at all. Protecting a title must not make it cold, and no URL's bytes may change.

## Where to encrypt
| option | for | against |
|---|---|---|
| in the encoder, before saving | no cost for each request; disks hold no clear video | each new key or scheme is a whole encode; every worker holds keys |
| **in the origin, for each reply** | a new key is free; workers never see one | costs CPU for each cache miss; disks stay clear |

Only the second was built, since the first fails the requirement. The origin encrypts before the outbox, so replies that are under way together share one encrypted copy, and slow viewers spool it as they do any other.

A segment of 2.5 MB takes 0.85 ms under `cbcs` and 1.0 ms under `cenc` (`BenchmarkEncrypt`, one run on a busy machine). I had guessed that `cbcs` would be far cheaper, since it encrypts a tenth of the bytes. But it must copy all of them, and its chain is serial, while CTR does both in one pipelined pass.

The goal was under 5 ms more for a start, and under 25% more CPU. `BenchmarkEncryptedServing` fetches such segments from three nodes. These are the medians of three rounds, with their ranges, on four cores of a very busy machine:

| ms a segment | clear | `cbcs` | `cenc` |
|---|---|---|---|
| CPU, among 60 segments | 4.4 (4.1 to 4.5) | 5.0 (4.9 to 5.1), +15% | 5.0 (4.7 to 5.5), +14% |
| CPU, among 6 that are in memory | 2.4 (2.2 to 2.5) | 3.0 (2.8 to 3.3), +22% | 3.4 (3.2 to 3.4), **+39%** |
| to the last byte, among 60 | 5.1 | 5.3 | 5.7 |
| to the last byte, among 6 | 3.7 | 4.2 | 4.8 |

An earlier run gave +12% and +8% for the first row. So `cenc` misses the goal for segments that are in memory. A cache of encrypted segments would mend that, but those are the requests that a front or a CDN takes, so none was built. A quiet machine may serve clear segments more cheaply, and the shares would then be larger.

The `ETag` is a hash of the saved digest and the keys' tag. A SHA-256 of the encrypted bytes would be another whole pass.

## Slice headers
A decryptor goes by the list of subsamples, so a wrong boundary passes every test of decryption, and then fails on devices that parse headers outside their secure decoder. Two checks see the boundary itself. FFmpeg's `trace_headers` gives the same sizes for eight settings of x264, and shaka-packager makes the same ciphertext of the same input. Syntax that x264 never writes, such as field pictures and slice groups, is checked only against bit strings that I wrote from my knowledge of the standard.

A slice whose header can't be read keeps 32 bytes clear and is otherwise encrypted. An error there would stop a protected title at damage that the clear one plays through.

## Protection is a value of the title
It could have been a new revision. But old revisions stay playable for those who are watching, and a protected title must have no clear URL. As a decided value beside `Withdrawn` it gets places, read leases, the merge and the disks' file with no rule of its own. Of two decisions in an unknown order, any keys beat none.

That copies the value to every disk and backup, so it is stored encrypted under one wrapping key. Only that key needs sealing in a backup. The first draft of that sealing would have missed the second copy that a merge keeps of each credential, so the test also searches the backup of a ledger that has merged.

The tag of the keys is a suffix of the track's folder. The shipped cache asks a node about a playlist in the same folder before each hit, so it needed no change to drop clear URLs.

## A key for UHD
Studios allow 2160p only on devices with hardware decryption, which a licence can enforce only if those rungs have their own key.

| who gets a fourth key from a key server | |
|---|---|
| titles that have a rung above 1080p | Keys belong to all of a title's revisions, and an import gets them before it has planned the ladder. A 2160p master that replaced a 1080p one would play under the HD key, or need new keys, which end every URL. |
| **every title** | Chosen. It costs one unused key for most titles. Playlists name only the keys in use. |

A set may lack the key, and its tag hashes only the keys that it has. So older sets keep their tags and bytes with no flag. The boundary is in pixels, as the key server is told, and not in lines: 2048×858 is HD and 2560×1070 is UHD.

I had assumed that an upgrade needed no check, since `POST /catalog/protect` waits for its end. But `PATCH` of a title is let through for the sake of withdrawals, and takes keys too. An older node would then have served the same URL under the HD key.

## A licence server for the page
The page holds the admin token, and its policy lets it call only its own node.

| option | |
|---|---|
| a field on the page | The policy would have to allow every site. |
| the node passes requests on | It hides what a viewer's browser would meet, such as a missing CORS header, and has nodes call a new kind of server. |
| **a setting, whose sites join the policy** | Chosen. An open page must be reloaded after a change, and says so. |

The page does not repeat a refused licence request, since vendors count them. My first version reloaded a protected title four times a second: it took the keys' tag in a folder's name for another track.

## What players did
| | ClearKey in Chromium |
|---|---|
| Shaka 5.3, DASH | plays both schemes, with three keys, by a licence server or by given keys |
| Shaka, HLS | plays with given keys. It has no `KEYFORMAT` for a ClearKey server. |
| dash.js 5.3 | plays both. With given keys it said "No streams to play" until the manifest listed ClearKey, so `--key` lists that by default. |
| hls.js 1.7 | plays `cbcs` with three keys. At first it never started, and reported no error: for ClearKey it makes no licence request unless the page gives it a `generateRequest`. |

Widevine, FairPlay and PlayReady were not tried. For given keys, the `pssh` boxes of Widevine and PlayReady equal shaka-packager's, byte for byte.
