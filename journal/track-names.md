# What a track's name leads to

## The problem
A segment's key has only its track's name. The ledger answered that with the plan of the track's file, taken from the newest revision that listed it. Seven reproduced bugs had one of two causes: the newest revision may be staged, and one file may hold only a part of the ladder.

## Which revision
| option | outcome |
|---|---|
| The live one, or else the newest. | A viewer who finishes a replaced revision would read a staged file, once the old master is staged again. |
| The live one, then the newest that has aired, then a staged one. | Chosen for viewers and encoders. |
| The same for faults. | A track of a retired and of the staged revision would count as unused, and its fault would be dropped. So operators get the live one, then the newest. |

## Which plan
| option | outcome |
|---|---|
| The revision's whole plan, from which each caller of an encoder takes the file's. | Not built. A caller that forgot would encode from the wrong file, and wrong bytes are saved for good. |
| The same, with a type of its own for a file's plan. | Not built. It is the cleanest, but the encoders name the type about 140 times, and the queue would carry two plans for each job, since it needs both the source and the ladder. |
| The file's plan, with a pointer to the whole. | Chosen. `Ladder`, `Rungs`, `Cheapest` and `InEachRung` follow the pointer, so no caller can get half a ladder, and none can get the wrong source. The pointer is not sent to workers, which ask for no ladder. |

The first guess was that every caller of `InEachRung` wants the whole ladder. Two in the queue don't: they look for the rungs that share one decode, which are those of one file.

A track is now taken from the cached revision, so the cache no longer compares plans in order to share their memory.
