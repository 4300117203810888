# The status missed new copies in one zone

**Found by** an independent test of the core, by a model.

**How it showed.** Two zones of three had full disks, so 50 new segments got both copies in the third. The status still said that the cluster survives the loss of any zone. That lasted 99 s with 4,800 copies a node, and would last hours with a million.

**Cause.** Only a whole survey counted such segments. The node does look at each new copy, to move it, but forgot one that had nowhere to go.

**Fix.** It adds those to the last survey's count, until a survey that began later has ended.

**Left.** Copies that come faster than 4,096 in half a second are still counted only by a survey.

**Test.** `TestAViewersCopiesInOneZoneAreCountedWithoutASurvey`.
