# A track is named by what makes its bytes

## The problem
Up to release 0.4, URLs, records and copies went by a revision's number, as in `film~2/720p/0.m4s`. That had two costs.

A cluster that lost its ledger could give the number to other media, while caches kept the old bytes for a year. The
disks therefore remembered which plan each number had had, and told the next ledger. Three tests that were expected to
fail showed what that missed: every disk lost, an import that came before the disks had spoken, and archived objects with
no label.

And a revision owned its segments. One late subtitle made a new revision, so the whole film was probed and encoded again,
to the same hashes.

## The options
| option | what changes | why not |
|---|---|---|
| A name field in every key | the formats of records, copies, objects and all messages | An upgrade would need two forms of each. |
| One name for all tracks of a file | nothing stored | A ladder could not gain a rung and keep the others, nor a master a sidecar. |
| A ledger entry for each track, with a count of its revisions | five or more entries a title, each with the recipe | 500,000 titles would become millions, and every merge would have to keep the counts right. |
| The name takes the place of the revision's id in a key | nothing stored | We built this. |

With the last, an old title is just one whose tracks share the name `film`, so its keys and URLs need no conversion. A name
begins with its title's id, so the ledger finds a track by reading that title's few revisions. There is no index and no count.

We also weighed giving revisions hashed ids. That would have spared a merge any renumbering, but operators and the API
speak of "revision 2". So the number stays as an ordinal that no key or cacheable URL has, and the content has a hash beside it.

## What we got wrong
- We first meant to call every track of audio `audio1` in its URL, since its name tells it apart. But the API looks segments
  up by rendition, so a track would have had two. A track now keeps its rendition for life, and `Nth` leads to its recipe.
- We meant the salt to be a counter, so that a lost ledger would find even an undeleted title's copies. A ledger that returns from
  a snapshot would then count to a name whose tombstone is still on the disks, and lose the new import. It is random.
- Without the remembered numbers, a deletion no longer reached copies that only a lost ledger knew. A node now reports such
  names when it erases a title that is deleted whole.
- The shipped cache asked for `360p/index.m3u8` beside any file to learn whether it may still serve that. A track's folder has
  only its own rendition, so the cache now asks for the track's own playlist.

## What it costs
- A stand-in's rungs share one name that is computed and not stored, so a catalogue of stand-ins is no larger than before.
- Each change of a track stores the title's plan again, until its old revisions are deleted.
- A revision from 0.4 can't be deleted while a newer one uses any of its tracks, since they share one name.
