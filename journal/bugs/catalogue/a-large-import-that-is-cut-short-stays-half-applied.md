# A large import that is cut short stays half applied

**Found by** a model, which left a test that is expected to fail.

**How it shows.** An import of over 2,000 titles loses its node, its majority or its client between two steps. The earlier steps stay. The answer says how many titles went in, and a repeat finishes it.

**Cause.** Only one entry of the log is atomic, and viewers' records wait behind each entry on every node.

**Not fixed.** One way was measured, and two were only thought through.

| way | what stands against it |
|---|---|
| One entry. | For 40,000 stand-ins it has 1.5 MB, and takes 0.16 s to apply and flush. For 200,000 it has 7.6 MB and takes 1.2 s (`BenchmarkImport`, two runs on three cores of a shared machine). Entries of several MB already hold saves up for over 2 s in a large cluster, and real titles' plans are larger. That would trade this bug for late starts. |
| Steps that are stored, and one small entry that applies them all. | It spares the network, but not the pause in applying. Stored steps would need collecting after a crash, sealing in backups, and reading by a node that weighs its unsettled log. |
| Steps that are applied unseen, and one entry that shows them. | Every reader of titles, ranks and counts would need both states. |

Either of the last two could work. Each is a new format in the ledger's core, which seemed a greater risk than a bug that loses nothing confirmed. A second look found no smaller way, and neither was built. To undo the earlier steps is none: the node that would do it may be the one that was lost, and viewers have seen those titles by then.

**Test.** `TestALargeImportThatIsCutShortChangesAllOrNothing`.
