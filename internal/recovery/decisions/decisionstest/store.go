// Package decisionstest keeps a node's notes in memory.
package decisionstest

import (
	"maps"
	"math"
	"slices"
	"sync"
	"syscall"
)

// Store is a decisions.Store. The zero value is an empty one.
type Store struct {
	mu    sync.Mutex
	notes map[string][]byte
	// Fault, if set, fails every write. An append then leaves half of its data.
	Fault error
	// Full fails every write that needs more room than was reserved.
	Full     bool
	reserved map[string]int
	// Written counts the bytes of all writes.
	Written int
	// Largest is the most bytes that one read or write has had.
	Largest int
}

// Clone is the disk as it is now.
func (s *Store) Clone() *Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Store{notes: maps.Clone(s.notes)}
}

// ReadNote gives nothing for a note that is not there.
func (s *Store) ReadNote(name string) ([]byte, error) { return s.ReadNoteAt(name, 0, math.MaxInt32) }

// ReadNoteAt gives fewer bytes if the note ends sooner.
func (s *Store) ReadNoteAt(name string, offset, size int) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	note := s.notes[name]
	data := slices.Clone(note[min(offset, len(note)):min(offset+size, len(note))])
	s.Largest = max(s.Largest, len(data))
	return data, nil
}

// RenameNote puts one note in the place of another.
func (s *Store) RenameNote(from, to string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Fault == nil {
		s.notes[to] = s.notes[from]
		delete(s.notes, from)
		delete(s.reserved, to)
	}
	return s.Fault
}

// WriteNote replaces a note.
func (s *Store) WriteNote(name string, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Full {
		return syscall.ENOSPC
	}
	if s.Fault == nil {
		s.put(name, nil, data)
	}
	return s.Fault
}

// AppendNote adds to a note.
func (s *Store) AppendNote(name string, data []byte, _ bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Full && len(s.notes[name])+len(data) > s.reserved[name] {
		return syscall.ENOSPC
	}
	if s.Fault != nil {
		data = data[:len(data)/2]
	}
	s.put(name, s.notes[name], data)
	return s.Fault
}

// ReserveNote sets room aside for appends to one note.
func (s *Store) ReserveNote(name string, room int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Full {
		return syscall.ENOSPC
	}
	s.reserved = map[string]int{name: len(s.notes[name]) + room}
	return nil
}

// RemoveNote removes a note.
func (s *Store) RemoveNote(name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.notes, name)
	return nil
}

func (s *Store) put(name string, start, data []byte) {
	if s.notes == nil {
		s.notes = map[string][]byte{}
	}
	s.notes[name] = slices.Concat(start, data)
	s.Written += len(data)
	s.Largest = max(s.Largest, len(data))
}
