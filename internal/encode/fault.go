package encode

import "fmt"

// Fault is an error that lies in the source, and so matches ErrSource.
func Fault(format string, args ...any) error { return fault{fmt.Errorf(format, args...)} }

type fault struct{ error }

func (f fault) Unwrap() []error { return []error{f.error, ErrSource} }

// Unmet is a Fault of a sound file, which can't be given what an import's options ask for, or of which the operator
// must be asked. It fails the import, where another Fault of a dub would only leave that out.
type Unmet struct{ error }

// UnmetFault is Fault for such a file.
func UnmetFault(format string, args ...any) error { return Unmet{Fault(format, args...)} }

func (u Unmet) Unwrap() error { return u.error }
