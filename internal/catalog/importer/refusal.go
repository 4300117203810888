package importer

import (
	"errors"

	"github.com/wick-cluster/wick/internal/media"
)

// Reason says why an import can't go on.
type Reason int

// The reasons.
const (
	Invalid     Reason = iota + 1 // the request or one of its rows is bad
	Forbidden                     // it asks for what its caller may not have
	Conflict                      // the catalogue's state rules it out
	Overtaken                     // a later decision came first
	Busy                          // other imports hold the node's memory
	Unavailable                   // a repeat will not meet the failure, as after an election
	Internal                      // wick itself has failed
)

// Refusal is an error with a reason.
type Refusal struct {
	Reason Reason
	Cause  error
	// Titles are those that keep what a later decision gave them, if the importer found it Overtaken.
	Titles []media.TitleID
}

func (r *Refusal) Error() string { return r.Cause.Error() }

func (r *Refusal) Unwrap() error { return r.Cause }

func refusal(reason Reason, cause error) error { return &Refusal{Reason: reason, Cause: cause} }

// reasonOf gives zero for an error that is no refusal.
func reasonOf(err error) Reason {
	if refused, is := errors.AsType[*Refusal](err); is {
		return refused.Reason
	}
	return 0
}
