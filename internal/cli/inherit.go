package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/spf13/cobra"
	"github.com/wick-cluster/wick/internal/serve/origin"
)

// inheritedConnections names the variable that carries the viewers' connections across a restart. It has the
// descriptor of a file that lists them in JSON. Its name ends with the version of that list.
const inheritedConnections = "WICK_INHERITED_CONNECTIONS_1"

// inheritsCommandName is a command that succeeds in every program that reads this version.
const inheritsCommandName = "inherits-connections-1"

func inheritsCommand() *cobra.Command {
	return &cobra.Command{Use: inheritsCommandName, Hidden: true, Args: cobra.NoArgs, RunE: func(*cobra.Command, []string) error { return nil }}
}

// listedConnection is an origin.Unfinished with descriptors for its files.
type listedConnection struct {
	Socket    int       `json:"socket"`
	Rest      int       `json:"rest,omitempty"`
	RestSum   uint32    `json:"rest_sum,omitempty"`
	StaysOpen bool      `json:"stays_open,omitempty"`
	Requests  []byte    `json:"requests,omitempty"`
	Arrived   time.Time `json:"arrived,omitzero"`
}

// bequeath closes a file, and gives a descriptor of it that outlives exec, which Go's own do not.
func bequeath(file *os.File) (int, error) {
	defer file.Close()
	return unix.Dup(int(file.Fd()))
}

// inherit opens such a descriptor, and keeps it from this process's children.
func inherit(fd int) *os.File {
	unix.CloseOnExec(fd)
	return os.NewFile(uintptr(fd), "inherited file")
}

// bequeathConnections gives the variable by which the next process finds these connections. Their list needs no disk.
func bequeathConnections(connections []origin.Unfinished) (variable string, err error) {
	file, err := origin.CreateInMemory()
	if err != nil {
		return "", err
	}
	var list []listedConnection
	var descriptors []int
	pass := func(f *os.File) int {
		fd, failure := bequeath(f)
		descriptors, err = append(descriptors, fd), errors.Join(err, failure)
		return fd
	}
	for _, c := range connections {
		listed := listedConnection{Socket: pass(c.Socket), RestSum: c.RestSum, StaysOpen: c.StaysOpen, Requests: c.Requests, Arrived: c.Arrived}
		if c.Rest != nil {
			listed.Rest = pass(c.Rest)
		}
		list = append(list, listed)
	}
	err = errors.Join(err, json.NewEncoder(file).Encode(list))
	variable = inheritedConnections + "=" + strconv.Itoa(pass(file))
	if err != nil {
		for _, fd := range descriptors {
			_ = unix.Close(fd) // or its client would wait for a process that does not know of it
		}
	}
	return variable, err
}

// inheritConnections gives those that the process before this one has left, if any.
func inheritConnections() ([]origin.Unfinished, error) {
	fd, err := strconv.Atoi(os.Getenv(inheritedConnections))
	if err != nil {
		return nil, nil
	}
	file := inherit(fd)
	defer file.Close()
	var list []listedConnection
	if err := json.NewDecoder(io.NewSectionReader(file, 0, 1<<40)).Decode(&list); err != nil {
		return nil, fmt.Errorf("read the list of inherited connections: %w", err)
	}
	var connections []origin.Unfinished
	for _, listed := range list {
		c := origin.Unfinished{Socket: inherit(listed.Socket), RestSum: listed.RestSum, StaysOpen: listed.StaysOpen, Requests: listed.Requests, Arrived: listed.Arrived}
		if listed.Rest != 0 {
			c.Rest = inherit(listed.Rest)
		}
		connections = append(connections, c)
	}
	return connections, os.Unsetenv(inheritedConnections)
}
