# Revoking one account's URLs

## The problem
Everybody got the same URL for a title, so a service could neither trace a leaked one nor end it. It needs to end "all that this account has so far", and then let the account sign in again. A million accounts must cost nothing until one is revoked.

## Telling earlier URLs from later ones
Only the last of these was built. The others fail by construction.

| the URL carries | why not |
|---|---|
| only the subject, and a revocation is a ban | A stolen password would lock its owner out until the ban is lifted, and lifting it brings the thief's URLs back. |
| the subject's count of revocations | A recovery from an old backup counts up to the same number again, and so spares URLs that it should end. A service that signs for itself does not know the count. |
| the time of signing, against the time of revoking | A signer whose clock is a second ahead makes URLs that outlive the revocation. |
| the time of signing, against a cutoff a minute ahead | Chosen. The API dates an account's URLs no earlier than its cutoff, so it plays again at once. A second revocation passes the first one's cutoff. |

The price falls on a service that signs for itself: for a minute it must remember the cutoff.

## Where revocations are kept
Each is a setting under `revoked/`, with the cutoff in its name. That set only grows, so read leases, the disks' files of decisions, backups and merges needed no new rule. It holds a hash, since it is never erased and a subject may be a person's address.

At first the ledger kept its settings in one map, and four things read all of it at each change: the map's own copy, the read lease's search for a decision, the verifier, and the disk's file of decisions. Any change of a setting paid for the copy, and any takedown for the file.

| option | |
|---|---|
| a part of the store for revocations, with its own stream in a merge | Not built. It needs a second set of rules for leases, disks, backups and merges, which is where takedowns have been lost before. |
| **the same settings, and no reader that costs in proportion to all** | Chosen. The settings are a copy-on-write B-tree. A change lists the settings that it altered, for the lease and the verifier. The verifier also orders cutoffs by time, for an edge's rules. The ledger lists in memory what was revoked at which index, for the file. |

`BenchmarkRevokeOneMore`, in `serve/signing` and in `recovery/decisions`, on a ledger in memory. These are two alternating runs on three cores of a busy machine:

| revocations so far | 1,000 | 100,000 | 1,000,000 |
|---|---|---|---|
| ledger and verifier, before | 0.86 to 0.95 ms | 117 to 162 ms | |
| after | 0.035 to 0.037 ms | 0.052 to 0.056 ms | 0.053 to 0.061 ms |
| an edge's rules, before | 0.17 to 0.19 ms | 12 ms | |
| after | 0.18 to 0.19 ms | 0.21 to 0.25 ms | 0.34 to 0.39 ms |
| ledger and the disk's file, before | 3.0 to 3.5 ms | 470 to 540 ms | |
| after | 0.20 to 0.23 ms | 1.7 to 1.9 ms | |

I had taken the apply path for the whole cost, but the file's was the larger. What still grows there is the test's own disk, which copies the file at each append. A start, a snapshot, a backup, a merge and a rewrite of the file read every revocation, as they must.

## The grant's form
Terms keep a fixed order, and the subject comes last, in base64url: `v1-720p-at1799456400-forYW5u`. A subject in plain text would have been easier to read, but real ids have dots, slashes and bars, which proxies rewrite in paths.
