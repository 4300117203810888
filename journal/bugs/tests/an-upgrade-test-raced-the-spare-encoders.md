# An upgrade test raced the nodes' spare encoders

- **Found by:** CI, in `TestAnUpgradeOutlastsWipedFoldersAndADeadMember`, three times in five runs.
- **How it showed:** In the test's set-up, release 0.4 refused the first segment of a small clip's audio, which took up to 4.2 s. The test allows no refusal. Alone on two cores, it failed 3 runs of 23.
- **Cause:** About a second after the first import of real video, each node starts five spare encoders. Each tests itself, and one touches 640 MB. Four nodes on two cores need about 5 s for that, and longer where new pages are slow to get. The set-up asked for the segment in the midst of it. With the release alone, a request 1, 2 or 3 s after the import got 503, and one after 12 s took 0.4 s. The refusal is what the third promise asks for, and that release is frozen. So the test measured the machine.
- **Fix:** The set-up waits until no encoder has worked for 2 s. It still allows no refusal, and nothing changes from the first step of any upgrade on.
- **Wrong guess:** that it only needed four cores, as the rolling upgrades have. That would hide the race in CI, and leave it on a machine with two.
- **Test:** the same one, which then passed 21 runs of 21.
