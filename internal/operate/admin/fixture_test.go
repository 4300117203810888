package admin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
	"github.com/wick-cluster/wick/internal/recovery/decisions/decisionstest"
	"github.com/wick-cluster/wick/internal/recovery/merger"
	"github.com/wick-cluster/wick/internal/settings"
	"github.com/wick-cluster/wick/internal/source"
	"github.com/wick-cluster/wick/internal/storage/archive"
)

var errCutOff = errors.New("cut off")

// follower is a node whose ledger lags the leader's until a barrier brings it up to date.
type follower struct {
	reading reading
	handler *Handler
	peers   *peertest.Cluster
	url     string
	file    *clusterfile.File
	client  *api.Client
	scratch string
	commits *commit.Client

	mu              sync.Mutex
	leader, local   *ledger.Ledger
	log             [][]byte
	secondTerm      member.LogIndex // where that begins, unless this is zero
	cutOff          bool
	inDoubt         bool
	history         member.History
	fingerprint     string
	build           string
	hasSidecar      bool
	failures        []wire.FailedSegment // nil if the coordinator does not answer
	liveBuilds      []string             // as the coordinator lists them
	probes          int
	takedowns       atomic.Int64 // how often a request has waited for every node
	refusedBarriers int
	// Each of these runs once: during the next probe, and just before the next change of the catalogue.
	onProbe, onCommit atomic.Pointer[func()]
}

func newFollower(t *testing.T) *follower { return newFollowerFrom(t, ledger.Command{}.Encode()) }

// newFollowerFrom is given the first entry of the log, which sets the cluster's version.
func newFollowerFrom(t *testing.T, first []byte) *follower {
	members, err := clusterfile.OnLoopback(3, 3, 8400)
	require.NoError(t, err)
	f := &follower{
		file:   &clusterfile.File{Secrets: clusterfile.Secrets{Secret: peer.NewSecret()}, Profile: media.StandIn{Burn: 1, BytesScale: 1}, Members: members},
		leader: ledger.OpenMemory(), local: ledger.OpenMemory(), fingerprint: "first", build: "real/1",
		history: 1, peers: peertest.New(t, 3), scratch: filepath.Join(t.TempDir(), "scratch"),
	}
	flags := settings.Flags{}
	require.NoError(t, flags.Add(settings.SourcePrefix, "/library", "https://masters.example", "s3://masters/new/"))
	f.handler = New(Config{
		Self: 2, Cluster: f.file, Ledger: f.local, Consensus: f, ReadLease: f, MayAnswer: f.mayAnswer, Commit: f, Coordinator: f, Sources: f, ProbeTracks: f.probeTracks, Net: f.peers.Net(2), Life: t.Context(),
		List: func(context.Context, string) ([]string, error) {
			return []string{"s3://masters/new/A Film.mp4", "s3://masters/new/a.srt"}, nil
		},
		Settings:    settings.Node{Self: 2, Flags: flags, Ledger: f.local, Members: f.Members}.Follow(),
		Archive:     archive.New(archive.Config{Net: peertest.New(t, 1).Net(1)}),
		Decisions:   decisions.Open(new(decisionstest.Store), 1),
		Process:     func() api.Process { return api.Process{} },
		Remains:     func() api.Remains { return api.Remains{Fork: math.MaxUint64} }, // no decision follows a recovery
		FileOnDisk:  func() FileTrust { return FileTrust{Own: f.peers.Net(2).Authority()} },
		Suspects:    func() []media.TitleID { return nil },
		DiskStalled: func() bool { return false },
		DiskFull:    func() bool { return false },
		DiskHangs:   func() bool { return false },
		Scratch:     f.scratch,
		Log:         slog.New(slog.DiscardHandler),
	})
	f.handler.merger.CallPeer = func(ctx context.Context, to member.ID, path string, request, reply any) error {
		if path == merger.WriteDiskPath { // every takedown asks, and no connection may belong to a test's bubble
			return nil
		}
		return f.handler.Net.Call(ctx, to, path, request, reply)
	}
	f.commits = commit.New(leaderOf{f}, f.peers.Net(1), f.leader)
	// The client makes a channel at its first use, which must not belong to a test's bubble.
	require.NoError(t, f.commits.AtLeader(t.Context(), func(context.Context, member.ID) error { return nil }))
	server := httptest.NewServer(f.handler)
	t.Cleanup(server.Close)
	f.log = [][]byte{first}
	_, err = f.leader.Apply(1, 1, first)
	require.NoError(t, err)
	f.url, f.client = server.URL, api.New(server.URL, f.file.FirstToken())
	return f
}

func runOnce(hook *atomic.Pointer[func()]) {
	if run := hook.Swap(nil); run != nil {
		(*run)()
	}
}

func (f *follower) change(edit func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	edit()
}

func (f *follower) Commit(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	if !cmd.Repeatable() {
		runOnce(&f.onCommit)
	}
	return f.commits.Commit(commit.Provided(context.WithoutCancel(ctx), nil), cmd) // the entry is on its way by now
}

// leaderOf is the log as the follower's leader has it.
type leaderOf struct{ *follower }

func (leaderOf) OnLeader(func(member.ID, member.Epoch)) {}

func (f leaderOf) Propose(_ context.Context, data []byte) (any, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.log = append(f.log, data)
	index := member.LogIndex(len(f.log))
	return f.leader.Apply(index, f.termAt(index), data)
}

func (f *follower) termAt(index member.LogIndex) member.Epoch {
	if f.secondTerm != 0 && index >= f.secondTerm {
		return 2
	}
	return 1
}

func (f *follower) Barrier(context.Context) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cutOff {
		f.refusedBarriers++
		return errCutOff
	}
	for next := f.local.Applied(); int(next) < len(f.log); next++ {
		if _, err := f.local.Apply(next+1, f.termAt(next+1), f.log[next]); err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) mayAnswer(context.Context, time.Time) (vouches bool) {
	f.change(func() { vouches = !f.inDoubt })
	return vouches
}

func (*follower) Left() time.Duration { return time.Second }

func (*follower) AwaitLongerLeases(context.Context) {}

func (f *follower) AwaitTakedown(context.Context) error {
	f.takedowns.Add(1)
	return nil
}

func (*follower) Leader() (member.ID, member.Epoch) { return 1, 7 }

func (f *follower) History() member.History {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.history
}

func (f *follower) Members() []member.Member { return f.file.Members }

func (*follower) Joining() []member.ID { return nil }

func (*follower) View() wire.View {
	return wire.View{Coordinator: 1, Epoch: 7, Up: member.Set{0b110}, Leases: 5, UnderReplicated: 4}
}

func (f *follower) Overview(context.Context) (wire.Overview, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failures == nil {
		return wire.Overview{}, errCutOff
	}
	return wire.Overview{Failures: f.failures, Builds: f.liveBuilds}, nil
}

func (*follower) Workers(context.Context) ([]wire.NodeState, error) { return nil, nil }

func (*follower) Jobs(context.Context, media.TitleID) ([]wire.JobState, error) { return nil, nil }

func (f *follower) ProbeWith(ctx context.Context, location string, options recipe.Options) (media.Plan, []string, error) {
	runOnce(&f.onProbe)
	if err := f.reading.hold(ctx, location); err != nil {
		return media.Plan{}, nil, err
	}
	if !strings.Contains(location, ".mp4") {
		return media.Plan{}, nil, encode.Fault("not media")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.probes++
	plan := media.StandInPlan(time.Minute, media.StandIn{})
	plan.Build, plan.StandIn, plan.Source = f.build, nil, f.sourceAt(location)
	made := recipe.Recipe{Version: recipe.Version, Options: options}
	ladder, err := options.Profile.Ladder()
	if err != nil {
		return plan, nil, err
	}
	for i, rung := range ladder {
		r := rung.Rendition
		made.Rungs = append(made.Rungs, recipe.Rung{Height: r.Height(), SPS: make([]byte, 4), PPS: []byte{1}})
		plan.Listed = append(plan.Listed, media.Track{Rendition: r, Nth: uint8(i + 1), Price: r.Price(), Inputs: f.fingerprint + options.Profile.Rungs})
	}
	if f.hasSidecar && !strings.Contains(location, "/bare/") {
		made.Subtitles = []recipe.Subtitles{{Sidecar: ".en.srt"}}
		plan.Listed = append(plan.Listed, media.Track{Rendition: media.Subtitles.Track(0), Price: time.Millisecond, Language: "en", Inputs: "en"})
	}
	plan.Source.Recipe, err = made.Encode()
	return plan, []string{"Stream 3 is left out."}, err
}

// sourceAt gives files of different names different content, unless they do exist.
func (f *follower) sourceAt(location string) *media.Source {
	content, _ := os.ReadFile(location) // nil for the many files that tests only name
	name := cmp.Or(string(content), filepath.Base(source.Redact(location)))
	return &media.Source{Location: location, Fingerprint: f.fingerprint + "," + name, Digest: content}
}

func (f *follower) Identify(ctx context.Context, location string) (media.FileID, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return media.FileID{Samples: f.sourceAt(location).FileID().Samples}, f.Glance(ctx, location, nil)
}

// probeTracks takes any .srt for subtitles whose content is its base name.
func (f *follower) probeTracks(_ context.Context, film *media.Plan, location string) (plan media.Plan, _ []string, err error) {
	if !strings.HasSuffix(location, ".srt") {
		return plan, nil, encode.Fault("neither subtitles nor audio")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	plan = *film
	plan.Build, plan.StandIn, plan.Files = f.build, nil, nil
	plan.Source = &media.Source{Location: location, Digest: []byte(filepath.Base(location))}
	plan.Listed = []media.Track{{Rendition: media.Subtitles.Track(0), Price: time.Millisecond, Inputs: filepath.Base(location)}}
	plan.Source.Recipe, err = (&recipe.Recipe{Version: recipe.Version, Subtitles: make([]recipe.Subtitles, 1)}).Encode()
	return plan, nil, err
}

// keyOf turns a key that has a revision's id into one that has its track's name.
func (f *follower) keyOf(t *testing.T, key media.Key) media.Key {
	revision, known, err := f.leader.Title(key.Title)
	require.NoError(t, err)
	require.True(t, known)
	return revision.Key(key.Rendition, key.Index)
}

func (f *follower) Recognize(_ context.Context, old *media.Source, location string, _ bool) (source.Recognition, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if was, _, _ := strings.Cut(old.Fingerprint, ","); was != f.fingerprint {
		return source.Recognition{}, source.ErrChanged
	}
	moved := *old
	moved.Location = location
	return source.Recognition{Record: moved}, nil
}

func (*follower) Width() int { return 2 }

func (f *follower) importCSV(t *testing.T, text string) (api.ImportResult, error) {
	return f.client.Import(t.Context(), api.Catalog{CSV: []byte(text), Base: "/library"}, nil)
}

func (f *follower) mustImport(t *testing.T, text string) api.ImportResult {
	result, err := f.importCSV(t, text)
	require.NoError(t, err)
	return result
}

// saveElsewhere records a segment at the leader alone.
func (f *follower) saveElsewhere(t *testing.T, key media.Key, body string) {
	result, err := f.Commit(t.Context(), ledger.Command{
		Boots: []ledger.BootNote{{Node: 1, Boot: 1}, {Node: 3, Boot: 1}},
		Claims: []ledger.Claim{{
			Key: f.keyOf(t, key), Epoch: 1, Digest: media.Sum([]byte(body)), Size: uint32(len(body)),
			Receipts: []ledger.Receipt{{Node: 1, Boot: 1, Until: 1000}, {Node: 3, Boot: 1, Until: 1000}},
		}},
	})
	require.NoError(t, err)
	require.Equal(t, []ledger.Verdict{ledger.Accepted}, result.Claims)
}

func requireRefusal(t *testing.T, err error, status int, text string) {
	t.Helper()
	require.True(t, api.HasStatus(err, status), "want status %d, got %#v", status, err)
	require.ErrorContains(t, err, text)
}

// useDisk gives the node another file of decisions.
func (f *follower) useDisk(file *decisions.File) {
	f.handler.Decisions, f.handler.merger.Decisions = file, file
}
