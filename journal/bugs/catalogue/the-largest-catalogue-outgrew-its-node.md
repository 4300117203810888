# The largest catalogue outgrew its node

This took three fixes: the one below, [one of webhooks](webhooks-took-too-much-memory-for-each-title.md), and [one of prewarm](#prewarm-kept-every-titles-keys).

- **Found by:** a model that measured the manual's limits together: 1,000,000 titles with dates, keys and webhooks.
- **How it showed:** With two webhooks, the coordinator reached 4.6 GiB while the titles were being protected, and the other nodes 2.7 and 2.4. The manual gave 858 MiB, from release 0.3.
- **Cause:** Each webhook kept its own facts of every title. Every node held its whole file of decisions twice to rewrite it. By reading, it could not read one of over 256 MiB back either, and so would have stopped keeping takedowns there after a restart.
- **Fix:** Webhooks share their facts, and keep what a receiver was told in encoded form. A further one takes 115 bytes a title in the test, where it took 386. The file is read and written a frame at a time.
- **Test:** `TestAFurtherHookTakesLittleMemoryForEachTitle`, `TestALargeFileIsNeverReadOrWrittenWhole`. `TestTheHooksOfTheLargestCatalogueFitTheSmallestNode` was expected to fail until the second fix.
- **Cost:** A round of events decodes the shards that it touches, and a rewrite syncs each frame. With eight webhooks a coordinator still reached 4.1 GiB, in a run on an overloaded machine that we stopped after 300,000 titles were protected.

## Prewarm kept every title's keys
- **Found by:** a model that repeated the large run after the second fix.
- **How it showed:** The coordinator reached 3,689, 5,210 and 5,014 MiB before the protection had ended. The manual allowed a container of 4 GiB.
- **Cause:** The planner copied each title's availability for its dates, and so held its wrapped keys too, at 2 kB a title. It does so even with `--prewarm off`. Go's collector lets the heap grow to twice what is live. We had blamed webhooks, but a heap profile at 200,000 titles showed this as the largest part that grew with each batch.
- **Fix:** The planner drops the keys. The manual now adds memory for the catalogue, since the coordinator still takes 3.6 GiB, and encodes may take half of a container.
- **Test:** `TestThePlannerKeepsNoTitlesKeys`.
- **Left as it is:** In that profile the planner took about 370 bytes a title, and eight hooks' lines of waiting events about 210. Wrapping a title's keys allocates a new compressor, which was two thirds of all bytes allocated.

## The runs
Peak resident memory (`VmHWM`) in MiB. The importer is the node that took every request.

Before the fix, at ed599af3, one cluster had an idle machine of 32 cores. The protection was cut off after 240 s.

| run | importer, first file | importer, second file | coordinator, protecting |
|---|---|---|---|
| 1 | 976 | 1,253 | 3,689 |
| 2 | 985 | 1,440 | 5,210 |
| 3 | 957 | 1,670 | 5,014 |

After it, at 1735829a, three clusters ran side by side on such a machine (AMD EPYC), each on 10 cores. So the two tables are not a like-for-like comparison. The last three columns are from the end of the run.

| run | batches at once | batches of 200 that held | importer, first file | importer, second file | coordinator, second file | third, second file | coordinator | importer | third |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 157 | 979 | 1,185 | 909 | 525 | 3,463 | 1,888 | 1,347 |
| 2 | 1 | 162 | 961 | 1,125 | 891 | 619 | 3,588 | 1,875 | 1,272 |
| 3 | 1 | 163 | 946 | 1,152 | 1,028 | 605 | 3,255 | 1,870 | 1,448 |
| 4 | 4 | 198 or more | 934 | 1,157 | 943 | 520 | 3,638 | 2,019 | 1,410 |
| 5 | 4 | 194 or more | 954 | 1,195 | 940 | 532 | 3,592 | 2,103 | 1,406 |
| 6 | 4 | 198 or more | 955 | 1,180 | 1,045 | 588 | 3,541 | 2,063 | 1,432 |

No run reached the end of the protection: the first three were cut off 830 s after their start, and the others after 850 s. In runs 4 to 6, at least 19, 13 and 17 of the batches that held were answered "the change holds, but would not outlive the loss of the ledgers yet, so repeat it". We did not repeat them, or look for the cause. No run had its coordinator take the requests, or used a container's limit.

Each run did this, with a receiver in Python that answers 204 on port 9900. Runs 4 to 6 gave `xargs` `-P 4` too.

```sh
for f in 0 1; do
  awk -v f=$f 'BEGIN { print "id,duration,available_until"
    for (i = 0; i < 500000; i++) printf "title-%07d,5400,2031-%02d-01\n", f*500000+i, i%12+1 }' >$f.csv
done
head -2 0.csv >one.csv
wick up --prewarm off --slots 4 --catalog one.csv --data data & up=$!
# Once it is ready, set WICK_TOKEN to the token in data/cluster.json.
for f in 0 1; do wick catalog import $f.csv; done
for i in 1 2 3 4 5 6 7 8; do wick webhook add h$i http://127.0.0.1:9900/$i; done
tail -qn+2 0.csv 1.csv | cut -d, -f1 | xargs -n 5000 wick catalog protect --key $(printf %032d:%032d 1 2)
for node in $(pgrep -P $up); do grep VmHWM /proc/$node/status; done
```
