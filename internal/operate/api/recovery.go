package api

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// AwaitedServe says that a recovered cluster has its backup, and that no surviving ledger or disk was as new.
type AwaitedServe struct {
	BackupMade time.Time `json:"backup_made,omitzero"` // left out if the backup does not say
}

// Advice tells the operator what to do.
func (a AwaitedServe) Advice() string {
	since := "the backup was made"
	if !a.BackupMade.IsZero() {
		since += ", at " + a.BackupMade.Format(time.RFC3339)
	}
	return fmt.Sprintf(`The cluster serves no media yet, since nothing as new as its backup has survived. `+
		`Repeat every takedown and revocation since %s. Then run "wick recover --cluster FILE --serve".`, since)
}

// AbsentNodesRequest is what the operator knows of the nodes that may have taken no part in a recovery.
type AbsentNodesRequest struct {
	// Heard lists every node that may have data. Only the first request of a recovery needs it.
	Heard []Member `json:"heard,omitempty"`
	// Ready names the members that were seen to be ready in this history. The coordinator may not know that yet.
	Ready []string `json:"ready,omitempty"`
	// Off names nodes that are switched off.
	Off []string `json:"off,omitempty"`
	// Ignore names nodes that are no members any more, and whose disks are not to be read.
	Ignore []string `json:"ignore,omitempty"`
}

// AbsentNodes lists those that took no part in a recovery, and are not accounted for.
type AbsentNodes struct {
	// MayServe may hold a read lease of an unknown length, so takedowns act but fail.
	MayServe []string `json:"may_serve,omitempty"`
	// Unread are no members any more, and their disks may have takedowns that the cluster lacks.
	Unread []string `json:"unread_disks,omitempty"`
}

// Warnings tells the operator what to do about the absent nodes, in one line for each list that has any.
func (a AbsentNodes) Warnings() (lines []string) {
	if ids := strings.Join(a.MayServe, ","); ids != "" {
		lines = append(lines, fmt.Sprintf(`Takedowns can't be confirmed, since %[1]s took no part in the recovery and may still serve viewers. `+
			`Make sure that it is switched off, and run "wick recover --cluster FILE --off %[1]s".`, ids))
	}
	if ids := strings.Join(a.Unread, ","); ids != "" {
		lines = append(lines, fmt.Sprintf(`The recovery left out %[1]s, whose disk may have takedowns that the cluster lacks. `+
			`Start it on its folder, or run "wick recover --cluster FILE --ignore %[1]s".`, ids))
	}
	return lines
}

// AccountForNodes gives the nodes that are still not accounted for. It needs the operator's cluster file.
func (c *Client) AccountForNodes(ctx context.Context, known AbsentNodesRequest) (AbsentNodes, error) {
	return AccountForNodes.call(ctx, c, known)
}

// ServeAgain opens a recovered cluster whose backup was the last record. It needs the operator's cluster file.
func (c *Client) ServeAgain(ctx context.Context) error { return ServeAgain.do(ctx, c, None{}) }
