package raft

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// applied is one call of Apply.
type applied struct {
	Term member.Epoch
	Data string
}

// largeCommand stands for one that takes every machine long to apply.
const largeCommand = "large"

// history is the log as all the machines of a test have applied it. Any two that differ at an
// index break Raft's central promise.
type history struct {
	largeGate gate // every machine waits at it to apply largeCommand

	mu      sync.Mutex
	entries []applied
}

func (h *history) record(index int, a applied) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if index > len(h.entries) {
		h.entries = append(h.entries, a)
	}
	if first := h.entries[index-1]; first != a {
		return fmt.Errorf("entry %d was applied as %.40v and as %.40v", index, first, a)
	}
	return nil
}

func (h *history) len() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.entries)
}

// machine is a state machine that remembers every entry. A command's result is its index.
type machine struct {
	// noFootprint makes it like a ledger that release 0.3 or older wrote.
	noFootprint bool
	// inMemory makes it like a ledger that was opened on a full disk, where onDisk is all that it has.
	inMemory bool
	onDisk   []applied

	history *history
	gate    *gate // Apply waits at it

	mu      sync.Mutex
	entries []applied
	flushed int
}

func (m *machine) Apply(index member.LogIndex, term member.Epoch, data []byte) (any, error) {
	m.gate.pass()
	if string(data) == largeCommand {
		m.history.largeGate.pass()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if int(index) != len(m.entries)+1 {
		return nil, fmt.Errorf("entry %d applied after %d", index, len(m.entries))
	}
	m.entries = append(m.entries, applied{term, string(data)})
	return int(index), m.history.record(int(index), m.entries[index-1])
}

func (m *machine) Applied() member.LogIndex {
	m.mu.Lock()
	defer m.mu.Unlock()
	return member.LogIndex(len(m.entries))
}

func (m *machine) Flush() (member.LogIndex, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.inMemory {
		return member.LogIndex(len(m.onDisk)), nil
	}
	m.flushed = len(m.entries)
	return member.LogIndex(m.flushed), nil
}

func (m *machine) Snapshot() (member.LogIndex, io.ReadCloser, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	data, err := cbor.Marshal(m.entries)
	return member.LogIndex(len(m.entries)), io.NopCloser(bytes.NewReader(data)), err
}

func (m *machine) Restore(r io.Reader) (member.LogIndex, error) {
	var entries []applied
	if err := cbor.NewDecoder(r).Decode(&entries); err != nil {
		return 0, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(entries) < len(m.entries) {
		panic(errors.New("a snapshot took the machine back"))
	}
	m.entries, m.flushed = entries, len(entries)
	return member.LogIndex(len(entries)), nil
}

// Footprint is a count of entries, and their hash.
func (m *machine) Footprint() []byte {
	if m.noFootprint {
		return nil
	}
	return m.footprintAt(int(m.Applied()))
}

func (m *machine) Contradicts(footprint []byte) bool {
	count, size := binary.Uvarint(footprint)
	return size > 0 && count <= uint64(m.Applied()) && !bytes.Equal(footprint, m.footprintAt(int(count)))
}

func (m *machine) footprintAt(count int) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	sum := fnv.New64()
	for _, e := range m.entries[:count] {
		_, _ = io.WriteString(sum, e.Data)
	}
	return sum.Sum(binary.AppendUvarint(nil, uint64(count)))
}

// survivor is the machine after a crash. Like Pebble, it may have flushed more than it was asked to.
func (m *machine) survivor(flushedAll bool) *machine {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.inMemory {
		return &machine{history: m.history, entries: m.onDisk, flushed: len(m.onDisk)}
	}
	keep := m.flushed
	if flushedAll {
		keep = len(m.entries)
	}
	return &machine{history: m.history, entries: slices.Clone(m.entries[:keep]), flushed: keep}
}

func (m *machine) commands() (commands []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range m.entries {
		if e.Data != "" {
			commands = append(commands, e.Data)
		}
	}
	return commands
}

// gate holds goroutines up while it is shut. A nil gate is open.
type gate struct {
	mu     sync.Mutex
	opened chan struct{}
}

func (g *gate) shut() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened == nil {
		g.opened = make(chan struct{})
	}
}

func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

func (g *gate) pass() {
	if g == nil {
		return
	}
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		<-opened
	}
}
