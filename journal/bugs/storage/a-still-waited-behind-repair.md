# A still waited behind repair

- **Found by:** CI, in `TestTheBackupsOfEveryReleaseRestoreWhole` and `TestTheFoldersOfEveryReleaseOpenWhole`.
- **How it showed:** While repair encoded lost segments again, an I-frame got 429 after 10 s, "since playback goes first". Nobody was watching. On two cores, a node's first still took 9.1 s, and had 0.25 s of CPU in that time.
- **Cause:** A still ran at nice 19, as repair does, so it got an even share with some twenty threads. They all had only what the nodes left while they warmed their spare encoders, which takes about 3 s of CPU for each node. The first still is the dearest, since its process must test itself.
- **Fix:** A still runs ten steps below its node, so between playback and all other background work. In such runs, the same still took 3 s at nice 9 and at nice 4.
- **Not done:** suspending background work while a still is made. A crawler of thumbnails could then stop repair.
- **Test:** `TestAStillRanksBetweenPlaybackAndBackgroundWork`.
- **Cost:** By Linux's weights, a still takes 10% of a core that it shares with playback, where it took 1.4%. That was not measured.
- **Checked since:** whether stills can now starve repair. A second copy is made by the node itself, which ranks above them. Only a segment that lost both copies needs an encoder, which keeps a share of the CPU. With twelve clients asking for posters without a pause, on three busy cores, three nodes made eight such segments again within 26 s of their restart.
