package decisions

// maxRead is the most that one node reads of another's file at a time.
const maxRead = 256 << 10

// ReadAt gives a part of the file, for another node's OpenRemote.
func (f *File) ReadAt(offset, size int) ([]byte, error) {
	return f.store.ReadNoteAt(fileName, offset, min(size, maxRead))
}

// OpenRemote opens another node's file, which can be merged but not updated.
func OpenRemote(readAt func(offset, size int) ([]byte, error)) (*File, error) {
	f := &File{store: remoteStore{readAt: readAt}}
	err := f.load()
	f.awaited = f.summary
	return f, err
}

// remoteStore has only the file, and takes no writes.
type remoteStore struct {
	Store
	readAt func(offset, size int) ([]byte, error)
}

func (remoteStore) ReadNote(string) ([]byte, error) { return nil, nil }

func (s remoteStore) ReadNoteAt(_ string, offset, size int) (data []byte, _ error) {
	for len(data) < size {
		part, err := s.readAt(offset+len(data), size-len(data))
		if err != nil || len(part) == 0 {
			return data, err
		}
		data = append(data, part...)
	}
	return data, nil
}
