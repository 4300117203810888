package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

func roundTrip[T any](t *testing.T, sent T) (got T) {
	require.NoError(t, Decode(Encode(sent), &got))
	return got
}

func TestNoUsersBytesMakeAMessageUnreadable(t *testing.T) {
	const latin1 = "Fran\xe7ais"
	odd := &media.Plan{Source: &media.Source{Location: "/films/" + latin1 + "/a.mp4", Fingerprint: latin1}}
	orders := roundTrip(t, Orders{Grants: []Grant{{Plan: odd}, {Serial: 7}}})
	require.Equal(t, odd, orders.Grants[0].Plan)
	require.EqualValues(t, 7, orders.Grants[1].Serial)

	uplink := roundTrip(t, Uplink{Report: &Report{Fault: latin1}, Results: []Result{{Failure: &Failure{Reason: latin1}}, {Cost: 2}}})
	require.Equal(t, []any{latin1, latin1, 2.0}, []any{uplink.Report.Fault, uplink.Results[0].Failure.Reason, uplink.Results[1].Cost})
}

func TestAMessageMayListAnyNumberOfItems(t *testing.T) {
	require.Len(t, roundTrip(t, Orders{Releases: make([]Release, 140_000)}).Releases, 140_000)
}
