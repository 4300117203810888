# Tests with real deadlines, on a host that withholds its cores

## The problem
Whole runs failed 0 to 5 of 615 jobs, nearly always a start that was refused after 2.5 s while 16 to 55% of the job's CPU time was stolen. The failing tests differed from run to run, so the search was for causes that they share. It used profiles of single tests, and `-steal`.

## Where the time of a start went
Each row was measured alone, on a shared machine, in one to three runs.

| cause | measured | change |
|---|---|---|
| The test clips' sound was a pure sine, which is the AAC encoder's worst case. | A segment took 320 to 740 ms, on one thread, against 100 to 150 ms for its video. With a faint hiss it takes 70 to 110 ms. | `rig.Tone`. |
| Every node tested `wick-encoder` and ffmpeg at each start, one after the other, and took no work meanwhile. | 0.55 s of CPU for each node. That was a quarter of all the CPU of `TestCoordinator`, which has no real video, and it came just after each restart. | Nodes run the tests side by side. Packages of stand-in titles use `rig.MainWithoutVideo`. |
| [A restarted node started no spare encoders](bugs/video/a-restarted-node-had-no-spare-encoders.md) until its first job. | A process takes 0.2 s to start. | Fixed in wick. Set-ups call `AwaitIdleEncoders`. |
| A node fills 640 MiB for each wide spare, and replaces those that viewers keep. | One took 2.9 s, with a third of the CPU stolen. | `test/encoders` gives its nodes too little memory for them. The pool's own tests have them. |
| Clips of 320×180 at 24 frames a second, where the picture is not the subject. | A segment takes about 150 ms, and one of 96×54 at 6 frames about 30 ms. | `rig.TinyClip`, of 160×90. |
| The tampered x264 started a shell for each encode of an encoder's test of itself. | Not measured alone. | It starts none. |
| [A seek at a starting node](bugs/viewers/a-seek-at-a-starting-node-was-answered-late.md) got its whole time afresh. | Answers after 3.06 and 3.08 s. | Fixed in wick. |

Masters that open with bars and a tone pay the first cost too. That stays, since the bytes of a recipe can't change.

## Does our own load cause the theft?
No link showed. `/proc/stat` was read each second for 80 minutes, on 32 cores that were mostly wanted in full. At that one load, the stolen share stayed under 10% for most of 25 minutes, and then near 33% for over half an hour. Over all that time it was 21% in the 173 s in which under 20 cores were wanted, and 23% in the rest. That is weak evidence, since the load was not varied on purpose. So running fewer clusters at once did not earn its place, and it allowed a run 55 minutes.

Theft does persist, however. Five seconds with under 10% stolen were followed within 30 s by 5 s with over 30% in 15 cases of 100. After a worse five, it was 91 of 100.

| option | verdict |
|---|---|
| Fewer clusters at once while time is stolen. | Removed. It is last in "Return from a pause only once the node has stopped". |
| Start no job with deadlines while time is stolen, as long as the run can end in 26 minutes. | Built. It can outwait a burst of a minute or two, and not a spell. Its gain is inferred from the figures above, since a host's load can't be repeated. |
| Run the jobs that need eight cores or more last, and let them wait two minutes in any case. | Built, on the same grounds. |
| Allow a run 55 minutes, and keep half of the time to spare for the tightest jobs. | Built. In a run with about a third stolen, the others waited for 12 minutes and all passed. `TestBurstOf120ColdStarts` then had only its two minutes, and missed its floor. A calm host is not slowed. |
| Take that floor out of the test on real processes, since a twin on simulated time has it. | No. The twin can't see what real processes cost, so the test would be looser. |
| Three cores for a cluster that reserves two, and two more for the tests of the promises. | Built. On two cores with about half withheld, `TestPowerCutRightAfterSaved` and `TestDiskWithNoByteLeft` fail: their bursts of copies take over a second. It costs a run about three minutes. |
| Report a node's encoders one by one, as each passes its test. | No. For a moment the status would call titles broken, and `wick warm --prepared` would be refused. |

## Where a burst's slots went
`TestBurstOf120ColdStarts` missed its floor of 70 s of work in 3 of 5 whole runs, with about 30% stolen. A trace of every verdict and of each gate's slots showed that wick left slots idle. The stand-in's encodes took their price to within a few percent, and there was hardly a hedge.

The first ten or so viewers get 1080p, and hold 20 slots for a second. The line counted those starts in full until they were saved, so it saw a backlog, and let a viewer in only for a slot that was idle already. That slot then waited for a copy, a claim, a verdict, a playlist, a request and a grant. When the dear starts ended together, as few as 8 slots of 35 were busy. At the other end, the last viewers were turned away for running work that was half done.

All rows have `-steal 0.3`, on cores that other programs used too. The rows of each group of three took turns.

| option | runs under the floor | work, in seconds | slowest answer |
|---|---|---|---|
| As it was. | 5 of 6 | 60 to 73 | 2.70 s |
| The line moves without regard to running starts, by up to 12 times a viewer's way. | 2 of 6 | 68 to 76 | 2.57 s |
| That, and 150 ms more for every forecast. | 1 of 6 | 67 to 80 | 2.87 s |
| The second row, and a worker with slow round trips gets up to twice its slots in starts. | 1 of 8 | 68 to 80 | 2.68 s |
| The second row, and running starts count half, by up to 125 ms, for a viewer on its lowest rung. **Kept.** | 0 of 8 | 70 to 80 | 2.72 s |
| Both of those. | 0 of 8 | 75 to 82 | 2.69 s |
| What was kept, as built. | 0 of 20 | 70 to 80 | 2.66 s |

The third row spends the reserve of every viewer, even on a better rung. The deeper queue at the workers gained about 1 s, and would give an ailing node the most starts. What was kept scales with the viewers' way, so it changes next to nothing on a quick network. Its first form was a fixed backlog of 600 ms, which made the known bug of slow crowds worse.

The margin is still small, since the floor is 80% of what the slots can do in 2.5 s. On simulated time, with half of all packets delayed by up to 40 ms, the first change took the work from 62 to 70 s. With 70 ms, no option reached the floor. With 40 ms on every link between nodes, one of the first viewers did not get its segment, before these changes too. That was not traced.

## What is left
With two thirds of the CPU withheld, `TestBrokenEncoderTakesOnlyItsNodeOutOfService` and `TestSlowEncodeThatMakesProgressIsNotHedged` still fail, and rightly: an encode with under a third of a core counts as stuck. `TestBurstOf120ColdStarts` failed with about 60% withheld. Admission lets fewer in while the coordinator lags, and the test has a floor for how many.

`TestListedCapsBindOnlyAPlayerThatIsToldOne` failed once with over half withheld. hls.js nudged a playhead that stood half a second before a segment's end. A wait for a cold segment was blamed, and the test got eight cores. It failed again, with a full buffer: [the decoder was slow](bugs/tests/players-failed-on-a-busy-machine.md).

`TestThroughTheFront/deaf` failed once with 29% withheld, in a run that had no time to wait. A start that was asked for just before a majority returned got its segment after 3.18 s, and no refusal. That was [wick's own fault](bugs/viewers/a-start-lost-its-deadline-as-a-majority-returned.md).

## Wrong guesses
- **The stand-in tests would fail under `-steal 0.5`.** Thirteen of the longest passed, most on two cores, and one failed when the host took another quarter. Imitated theft is milder than the real kind, since the guest's scheduler sees it and moves threads away.
- **More slots would end the queue in `test/encoders`.** With 8 and with 24 it failed or came as near as with 4. The time went to starting processes.
- **The build before the jobs was slow.** Most of its 86 s was the runner, which asked one binary after another for its tests. One with the race detector sleeps for a second as it ends.

## A refusal that can be read, and a longer calm
CI refused four runs in a row, two of them with 12 and 26% of a job's cores stolen. It keeps about 800 characters from the first `--- FAIL`, and `-test.v` prints an assertion before that line, so three of the four showed none.

| change | why |
|---|---|
| Only the closing block has `--- FAIL`, followed by the place, both values and the worst stolen second. | An expected hash once filled the line, and left no room for the actual one. A mean over a job hides the half second that causes an election. |
| Jobs with deadlines start first, and the others fill the bad spells. | The others used to run first, and so spent six minutes of whatever calm there was. |
| Calm is 30 s with no 5 s over 10% stolen. It used to be the last 5 s, with up to 20%. | Theft comes in spells, as measured above. |
| That limit rises to 30% as the 30 minutes of patience run out. | A host that always withholds 12% would otherwise use them up, and leave its worst spells unguarded. |
| The short tests run after the linters, and not beside them. | They share the machine with each other already. It adds about two minutes. |

None of these was measured alone, since a host's load can't be repeated. A spell that begins in mid-job can still fail it.
