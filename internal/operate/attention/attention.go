// Package attention puts into words what is wrong with a cluster, for "wick status" and the page.
package attention

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	// maxNames is the longest list of names within a line.
	maxNames = 8
	// roomWarning matches the alert WickRoomRunsOut.
	roomWarning = 72 * time.Hour
	// burstWarning replaces it for a pace of some minutes. One viewer of a demo would fill a laptop in some hours.
	burstWarning = time.Hour
)

// List gives one line for each problem, gravest first. With all, it cuts no list of names short.
//
// What is wrong now comes first. The list ends with one line for each setback, which tells of the last minute in
// the words that its viewers got, and whose cause may have passed.
func List(c api.Cluster, all bool) []string {
	problems := []string{}
	note := func(applies bool, format string, args ...any) {
		if applies {
			problems = append(problems, Printable(fmt.Sprintf(format, args...)))
		}
	}
	note(len(c.Apart) > 0, "The cluster is split: %s follows history %s, and these nodes another: %s.", c.Node, c.History, Names(c.Apart, all))
	if c.AwaitsServe != nil {
		note(true, "%s", c.AwaitsServe.Advice())
	}
	for _, line := range c.Warnings() {
		note(true, "%s", line)
	}
	note(c.ServesRestored, `The cluster was recovered, and serves only the titles whose records are restored. If "wick ledger restore" is no longer running, repeat it.`)
	note(c.AwaitsRestore && c.AwaitsServe == nil && !c.ServesRestored, `The cluster was recovered, and serves no media until "wick ledger restore", or "wick recover --no-backup" if there is no backup.`)
	for _, n := range c.Nodes {
		note(slices.Contains(c.RemovalInDoubt, n.ID), `A backup or a disk has the removal of a node %[1]s, which may be this one or an earlier one, so it serves no viewers. `+
			`Run "wick remove %[1]s", or keep it by repeating its "wick join --remote --host %[2]s".`, n.ID, n.Host)
	}
	lost := c.Partial != "" && len(c.Unreached) > 0 && 2*len(votersAmong(c, c.Unreached)) >= len(voters(c))
	note(lost, "The majority is lost: %s can't reach %s.", c.Node, Names(c.Unreached, all))
	note(c.Coordinator == "", "No coordinator: %s.", serviceWithoutCoordinator(c))
	note(c.Coordinator == "" && !lost && wantOfFolders(c, all) != "", "%s", wantOfFolders(c, all))
	note(c.Coordinator != "" && c.Partial != "", "The coordinator did not answer: %s", c.Partial)
	note(c.Partial != "" && !lost && len(c.Unreached) > 0, "%s can't reach %s.", c.Node, Names(c.Unreached, all))
	note(c.Unready != "", "%s is not ready: %s", c.Node, c.Unready)
	note(c.Room.Refusal != "", "No new segment can be saved: %s.", c.Room.Refusal)
	note(c.Room.Closed && c.Room.Refusal == "", "The disks' last room is kept for those who are watching: new viewers of unsaved titles are refused.")
	note(c.Full, "Viewers need every slot: new viewers of cold titles are refused.")
	note(shortLadders(c) != "", "%s", shortLadders(c))
	for _, zone := range downZones(c) {
		note(true, "Zone %s is down. Repair waits for it for 20 times --repair-grace, by default 10 minutes.", zone)
	}
	for _, alike := range GroupBy(c.Nodes, troubleOf) {
		note(troubleOf(alike[0]) != "" && c.Partial == "", "%s: %s", Names(ids(alike, func(api.Node) bool { return true }), all), troubleOf(alike[0]))
	}
	voteless := ids(c.Nodes, func(n api.Node) bool { return n.Up && n.Voteless })
	note(len(voteless) > 0, "These nodes can't write their logs, so they have no vote and don't count as up: %s. Free or replace their disks.", Names(voteless, all))
	note(DrainTrouble(c) != "", "A drain waits: %s.", DrainTrouble(c))
	for _, line := range workersOutOfService(c.Fleet, all) {
		note(true, "%s", line)
	}
	note(len(c.Disputed) > 0, "A backup or a disk disagrees with the cluster about %s, and the stricter value acts. Release or withdraw them, set their dates, or import them again.", Names(c.Disputed, all))
	note(len(c.Doubles) > 0, "These titles play a film that another title restricts: %s. Restrict them too, or delete whichever of the two is not wanted.", Names(doubles(c), all))
	note(len(c.Suspect) > 0, "These titles may have wrong bytes: %s. Import them again with --replace --reencode.", Names(c.Suspect, all))
	note(c.UnderReplicated > 0, "Short of a copy: up to %s.", Count(shortOfACopy(c), "segment"))
	note(c.Room.ArchiveFault != "", "The archive fails on %s", c.Room.ArchiveFault)
	if c.Deleting != nil {
		for _, r := range c.Deleting.Remains {
			note(true, "%s", Leftover(r, all))
		}
	}
	lasts := time.Duration(c.Room.Lasts) * time.Second
	horizon := map[bool]time.Duration{false: roomWarning, true: burstWarning}[c.Room.Burst]
	note(lasts > 0 && lasts < horizon, "At the viewers' pace, the disks are full in %s.", Span(lasts))
	note(backupTrouble(c.Backups) != "", "%s", backupTrouble(c.Backups))
	note(c.Restoring, "A ledger restore is running. If it was cut short, run it again.")
	note(len(c.FailingWebhooks) > 0, `These webhooks fail: %s. "wick webhook list" says why.`, Names(c.FailingWebhooks, all))
	note(c.HalfRotated, `A rotation of the secret is unfinished, so the old one still works: give every machine its new file, and run "wick restart" and "wick secret rotate --finish".`)
	note(len(c.OutdatedFiles) > 0, `The cluster files on these hosts still trust a secret that has ended: %s. Copy the newest ones there. That needs no restart.`, Names(c.OutdatedFiles, all))
	note(len(c.RemovedWithSecret) > 0, `The secret is older than the removal of %s, whose cluster file had it. That file keeps every right until you run "wick secret rotate", and finish that with --grace 0.`, Names(c.RemovedWithSecret, all))
	// A ledger that is empty or stale says nothing of what the members run.
	newest := newestVersion(c)
	older := ids(c.Nodes, func(n api.Node) bool { return n.Reads < newest })
	note(len(older) > 0 && c.Coordinator != "" && c.Unready == "", "An upgrade is unfinished. The cluster stays at version %d until these nodes run the new program: %s.", c.Version, Names(older, all))
	for _, host := range decidingHosts(c) {
		note(true, "Host %s has %d of the %d votes, so its loss would end the majority. Add nodes on other machines, or remove some of its own.", host[0].Host, len(host), len(voters(c)))
	}
	if c.Zones != nil {
		note(c.Zones.Risk != "" && c.Partial == "", "The cluster may not survive the loss of a zone: %s.", c.Zones.Risk)
	}
	for _, line := range FlagTroubles(c.Settings, all) {
		note(true, "%s", line)
	}
	note(c.PrewarmPaused, "Prewarm is paused.")
	for i, t := range c.Broken {
		note(all || i < maxNames, "Title %s is broken, as %s found: %s", t.ID, t.Node, t.Reason)
	}
	note(!all && len(c.Broken) > maxNames, "%d more titles are broken.", len(c.Broken)-maxNames)
	for _, f := range c.Failures {
		note(true, "Segment %s fails: %s", f.Segment, f.Reason)
	}
	for _, s := range c.Setbacks {
		of := ""
		if len(s.Titles) > 0 {
			of = " (" + strings.Join(s.Titles, ", ") + ")"
		}
		note(true, "%s in the last minute%s went wrong. The cause at that time: %s.", Count(s.Count, "viewer request"), of, s.Cause)
	}
	return problems
}

// DrainTrouble says why the disks may keep a drain from ending, or is empty. A copy needs a node that has room and
// lacks the segment, so two with room are enough for all.
func DrainTrouble(c api.Cluster) string {
	waiting := ids(c.Nodes, func(n api.Node) bool { return n.Draining && n.Copies > 0 })
	takers := ids(c.Nodes, func(n api.Node) bool { return n.Up && !n.Draining && !n.NoRepair })
	full := ids(c.Nodes, func(n api.Node) bool { return n.Up && !n.Draining && n.NoRepair })
	if len(waiting) == 0 || len(full) == 0 || len(takers) >= 2 || c.Partial != "" {
		return ""
	}
	return fmt.Sprintf(`there is no room on %s for the copies of %s. Make some with "wick join" or "wick catalog delete", or run "wick drain --cancel"`,
		Names(full, false), Names(waiting, false))
}

func serviceWithoutCoordinator(c api.Cluster) string {
	if c.ReadLeaseLeft == 0 || c.AwaitsRestore {
		return c.Node + " refuses every viewer"
	}
	return fmt.Sprintf("%s refuses unsaved segments, and serves saved ones until its read lease runs out in %v", c.Node, time.Duration(math.Ceil(c.ReadLeaseLeft))*time.Second)
}

// wantOfFolders says how to go on if empty folders keep the nodes that answer from electing a coordinator.
func wantOfFolders(c api.Cluster, all bool) string {
	empty, unreached := votersAmong(c, c.Empty), votersAmong(c, c.Unreached)
	mostHaveFolders := 2*len(empty) < len(voters(c))
	fewAreEmpty := len(c.Empty) > 0 && mostHaveFolders
	switch {
	case c.Blank && !fewAreEmpty:
		return c.Node + ` has no ledger. A new cluster waits for "wick found", and one that lost a majority of its folders for "wick recover".`
	case len(empty) == 0:
		return ""
	case !mostHaveFolders:
		return fmt.Sprintf(`These nodes have empty folders, so the cluster waits for "wick recover": %s.`, Names(empty, all))
	case len(unreached) > 0:
		return fmt.Sprintf(`These nodes have empty folders, and no vote until they catch up: %s. Start %s, which may have later changes, or run "wick recover".`,
			Names(empty, all), Names(unreached, all))
	}
	return ""
}

// decidingHosts gives the voters of each host that has at least half of them. A cluster on one host has none to give.
func decidingHosts(c api.Cluster) [][]api.Node {
	hostOf := func(n api.Node) string { return n.Host }
	if len(GroupBy(c.Nodes, hostOf)) == 1 {
		return nil
	}
	voting := voters(c)
	return slices.DeleteFunc(GroupBy(voting, hostOf), func(nodes []api.Node) bool { return 2*len(nodes) < len(voting) })
}

func voters(c api.Cluster) []api.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n api.Node) bool { return n.Joining })
}

// votersAmong leaves the joining nodes out of a list of names.
func votersAmong(c api.Cluster, names []string) []string {
	joining := ids(c.Nodes, func(n api.Node) bool { return n.Joining })
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(joining, name) })
}

func ids(nodes []api.Node, wanted func(api.Node) bool) (ids []string) {
	for _, n := range nodes {
		if wanted(n) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func troubleOf(n api.Node) string {
	switch {
	case !n.Up:
		return "down"
	case n.Draining:
		return "draining"
	case n.Fault != "":
		return "takes no work: " + n.Fault
	case n.DiskTight:
		return "disk too full for prewarm"
	}
	return n.Notice
}

// GroupBy gathers the nodes that have the same key, in order of first appearance.
func GroupBy(nodes []api.Node, key func(api.Node) string) (groups [][]api.Node) {
	places := map[string]int{}
	for _, n := range nodes {
		place, ok := places[key(n)]
		if !ok {
			place, places[key(n)] = len(groups), len(groups)
			groups = append(groups, nil)
		}
		groups[place] = append(groups[place], n)
	}
	return groups
}

// Names joins a list, and unless all is set cuts a long one short.
func Names(list []string, all bool) string {
	if all || len(list) <= maxNames {
		return strings.Join(list, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(list[:maxNames], ", "), len(list)-maxNames)
}

// Span gives a length of time in its largest unit that makes at least two.
func Span(d time.Duration) string {
	switch {
	case d >= 48*time.Hour:
		return Count(int(d.Hours()/24), "day")
	case d >= 2*time.Hour:
		return Count(int(d.Hours()), "hour")
	}
	return Count(int(d.Minutes()), "minute")
}

// Count gives a number and its noun.
func Count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// Printable keeps text that came from a media file or an encoder from steering the terminal.
func Printable(text string) string {
	return strings.Map(func(c rune) rune {
		if unicode.IsControl(c) {
			return ' '
		}
		return c
	}, text)
}

// newestVersion is the highest that any member reads. The node that answered may itself be one of the older.
func newestVersion(c api.Cluster) int {
	newest := c.NewestVersion
	for _, n := range c.Nodes {
		newest = max(newest, n.Reads)
	}
	return newest
}

// shortOfACopy is the most segments that can lack a copy. Each node counts its own losses, so their sum
// has a segment twice if both of its holders lost it.
func shortOfACopy(c api.Cluster) int {
	if c.SavedSegments == 0 { // this node's ledger has yet to catch up
		return c.UnderReplicated
	}
	return min(c.UnderReplicated, int(c.SavedSegments))
}

func doubles(c api.Cluster) (names []string) {
	for _, double := range c.Doubles {
		names = append(names, fmt.Sprintf("%s (of %s)", double.ID, double.Of))
	}
	return names
}
