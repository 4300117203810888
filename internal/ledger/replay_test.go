package ledger

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
)

// recordedStep is an entry of a random log, and what an earlier program made of it. See testdata.
type recordedStep struct {
	_      struct{} `cbor:",toarray"`
	Term   member.Epoch
	Entry  []byte
	Result []byte
	Ledger []byte // the beginning of its snapshot's SHA-256
}

// readOldLogs gives those of release 0.4, of a build before it that wrote version 4 by other rules, and of versions 6 and 7.
func readOldLogs(t *testing.T) (all [][]recordedStep) {
	for _, commit := range []string{"40ca1f5", "5d01528", "f6e34e0", "9edf7bb"} {
		packed, err := os.ReadFile("testdata/logs-" + commit + ".cbor.gz")
		require.NoError(t, err)
		unpacked, err := gzip.NewReader(bytes.NewReader(packed))
		require.NoError(t, err)
		var logs [][]recordedStep
		require.NoError(t, codec.NewDecoder(unpacked).Decode(&logs))
		require.NotEmpty(t, logs)
		all = append(all, logs...)
	}
	return all
}

// fieldsOf reads a result as a node of 0.4 gets it. Only the words of a refusal may differ.
func fieldsOf(t *testing.T, result []byte) (fields map[int]any) {
	const refused = 5
	require.NoError(t, codec.Unmarshal(result, &fields))
	if why, isRefused := fields[refused]; isRefused {
		fields[refused] = why == "a setting that the command rests on has changed" // on which 0.4 tries again
	}
	return fields
}

// If this fails, a cluster in the middle of an upgrade has two ledgers. The recording must not change.
func TestOldLogsGiveTheLedgersOfTheirRelease(t *testing.T) {
	for n, log := range readOldLogs(t) {
		f := fixture{OpenMemory(), t}
		for i, step := range log {
			result, err := f.Apply(member.LogIndex(i+1), step.Term, step.Entry)
			require.NoError(t, err, "log %d, entry %d", n, i+1)
			require.Equal(t, fieldsOf(t, step.Result), fieldsOf(t, must(encoding.Marshal(result))), "log %d, entry %d", n, i+1)
			sum := sha256.Sum256(f.snapshot())
			require.Equal(t, step.Ledger, sum[:len(step.Ledger)], "log %d, entry %d", n, i+1)
		}
	}
}

func TestOldLogsLeaveLedgersThatTodaysRulesReadAndChange(t *testing.T) {
	for _, log := range readOldLogs(t) {
		f := fixture{OpenMemory(), t}
		for i, step := range log {
			_, err := f.Apply(member.LogIndex(i+1), step.Term, step.Entry)
			require.NoError(t, err)
		}
		before, err := f.TitlesByPopularity(nil, 1000)
		require.NoError(t, err)
		require.NotEmpty(t, before)
		require.Len(t, before, f.TitleCount())

		f.run(Command{})
		require.True(t, f.Upgraded())
		after, err := f.TitlesByPopularity(nil, 1000)
		require.NoError(t, err)
		require.Equal(t, before, after)
		for _, title := range after {
			id := title.ID.Base()
			f.must(Command{Edits: []Edit{{ID: id, Withdrawn: new(true)}}})
			requireCurrent(f, id, func(now *media.Title) bool { return now != nil && now.Withdrawn })
			f.must(Command{Delete: []Deletion{{ID: id, Whole: true}}})
			requireCurrent(f, id, func(now *media.Title) bool { return now == nil })
		}
		require.Zero(t, f.TitleCount())
	}
}

func requireCurrent(f fixture, id media.TitleID, holds func(*media.Title) bool) {
	current, _, err := f.Newest(id)
	require.NoError(f.t, err)
	require.True(f.t, holds(current), "%s is %+v", id, current)
}
