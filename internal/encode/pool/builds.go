package pool

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/child"
)

// start starts the nth program, and notes what build it is now.
func (p *pool) start(group *child.Group, n int) (*process, error) {
	w, err := p.startConfined(group, n)
	if err != nil && group.Context().Err() != nil && !errors.Is(err, child.ErrTimeLimit) {
		return nil, err
	}
	build := ""
	if err == nil {
		build = w.newest()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.builds[n] != build {
		p.log.Debug("tested an encoder", "program", p.programs[n], "build", build)
	}
	p.builds[n] = build
	return w, err
}

// startConfined starts the nth program. If its greeting shows that it is too old to confine itself, it is
// started again in a sandbox, as it is from then on. It has seen no source yet, so the first start is safe.
func (p *pool) startConfined(group *child.Group, n int) (*process, error) {
	w, err := start(group, p.programs[n], p.needsSandbox[n].Load())
	if err != nil || w.confined {
		return w, err
	}
	w.End()
	p.needsSandbox[n].Store(true)
	return start(group, p.programs[n], true)
}

func (p *process) newest() string { return p.builds[len(p.builds)-1] }

func (p *pool) known() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.builds)
}

// startBuild starts a process of the given build.
func (p *pool) startBuild(group *child.Group, build string) (*process, error) {
	var found error
	likeliest := max(0, slices.Index(p.known(), build))
	for i := range p.programs {
		n := (likeliest + i) % len(p.programs)
		w, err := p.start(group, n)
		switch {
		case err != nil:
		case w.learns(group, build):
			return w, nil
		default:
			err = fmt.Errorf("%s is %s", p.programs[n], strings.Join(w.builds, " and "))
			w.End()
		}
		if found != nil {
			err = fmt.Errorf("%w, and %w", found, err)
		}
		found = err
	}
	return nil, fmt.Errorf("the title needs the build %s, but %w", build, found)
}

// newest names the build that plans new titles.
func (p *pool) newest(group *child.Group) (string, error) {
	if build := p.known()[0]; build != "" {
		return build, nil
	}
	w, err := p.start(group, 0)
	if err != nil {
		return "", err
	}
	p.put(w, false)
	return w.newest(), nil
}

// test starts each program anew, since it or its libraries may have been replaced, and lists their builds.
func (p *pool) test(group *child.Group) (builds []string, _ error) {
	defer p.change(func() {}) // a pool that was warmed before it knew its build has no spares yet
	var faults []error
	var prepared []string // which come last
	for n := range p.programs {
		w, err := p.start(group, n)
		if err != nil {
			if !p.optional || !errors.Is(err, errMissing) {
				faults = append(faults, err)
			}
			continue
		}
		for _, build := range slices.Backward(w.builds) {
			if !slices.Contains(builds, build) {
				builds = append(builds, build)
			}
		}
		prepared = append(prepared, p.preparedBuilds(group, w, n)...)
		w.End()
	}
	slices.Sort(prepared)
	return append(builds, slices.Compact(prepared)...), errors.Join(faults...)
}
