// Package network lays out a whole Trestle network in a folder, and runs it: the ledgers and the routes between
// them, each node and service a process of its own.
//
// Create decides everything once and writes it down as a Plan. Start runs one host's share of a plan, as often
// as one likes: the processes resume from their own data. docs/lab.md is the manual.
package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/lab/supervisor"
)

// Programs are the paths of the two binaries.
type Programs struct{ Trestle, Lab string }

// FindPrograms takes the running program for trestle-lab, and looks for trestle beside it and then on the PATH.
func FindPrograms() (Programs, error) {
	lab, err := os.Executable()
	if err != nil {
		return Programs{}, err
	}
	for _, name := range []string{filepath.Join(filepath.Dir(lab), "trestle"), "trestle"} {
		if trestle, err := exec.LookPath(name); err == nil {
			return Programs{Trestle: trestle, Lab: lab}, nil
		}
	}
	return Programs{}, fmt.Errorf("trestle is neither beside %s nor on the PATH: run `make build`", lab)
}

// StartOptions say what to start, and whom to tell.
type StartOptions struct {
	Programs Programs
	// Host picks the share to start, in a plan with Hosts.
	Host string
	// Progress is given a line for each step.
	Progress func(line string)
	// Schedule is the plan's scenario's, if the caller has it already.
	Schedule *scenario.Schedule
}

// Network is one host's share of a plan, running.
type Network struct {
	*Plan
	*supervisor.Supervisor
	Programs Programs
	// Crashes reports each process that ends by itself, or is ended by anyone but the supervisor.
	Crashes <-chan supervisor.Crash
	// OptionalCrashes takes its place for the optional members.
	OptionalCrashes <-chan supervisor.Crash

	local  []Member
	held   []io.Closer // the folder's lock, the ports' guard and the KMS
	closed sync.Once
}

// Start starts the processes and returns once all are ready. If it fails, none is left running.
func (p *Plan) Start(ctx context.Context, options StartOptions) (*Network, error) {
	n := &Network{Plan: p, Programs: options.Programs}
	if err := n.start(ctx, options); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) start(ctx context.Context, options StartOptions) error {
	if err := n.claim(options); err != nil {
		return err
	}
	if err := n.writeGenesis(ctx, options); err != nil {
		return err
	}
	if options.Host != "" {
		syscall.Sync() // The copied folder and the genesis must outlive a power cut, like the data that rests on them.
	}
	if err := n.serveKMS(); err != nil {
		return err
	}
	if err := n.launch(options.Programs, options.Progress); err != nil {
		return err
	}
	options.Progress(fmt.Sprintf("started %d processes; their configs and logs are in %s", len(n.local), n.path(processesDir)))

	ctx, stop := context.WithCancelCause(ctx)
	watched := make(chan error)
	go func() {
		select {
		case crash := <-n.Crashes:
			stop(crash)
			watched <- crash
		case <-ctx.Done():
			watched <- nil
		}
	}()
	err := n.AwaitUsable(ctx, n.local, options.Progress)
	stop(nil)
	if crash := <-watched; crash != nil {
		return crash
	}
	if err != nil {
		return err
	}
	return n.writeManifest()
}

// claim takes the folder and the ports, before anything is changed.
func (n *Network) claim(options StartOptions) error {
	if !slices.Contains(n.Hosts, options.Host) && len(n.Hosts) > 0 {
		return fmt.Errorf("the network in %s spans several hosts: say with --host which of %s this is", n.Dir, strings.Join(n.Hosts, ", "))
	}
	if len(n.Hosts) == 0 && options.Host != "" {
		return fmt.Errorf("the network in %s is not laid out over hosts: leave out --host", n.Dir)
	}
	lock, err := n.lock()
	if err != nil {
		return err
	}
	n.held = append(n.held, lock)
	if err := os.Remove(n.path(manifestFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if n.BasePort == 0 {
		guard, err := n.claimPorts(options.Progress)
		if err != nil {
			return err
		}
		n.held = append(n.held, guard)
	}
	n.local = n.where(func(m Member) bool { return options.Host == "" || m.Host == options.Host })
	if slices.ContainsFunc(n.local, func(m Member) bool { return m.Role == Database }) {
		if err := n.findDatabase(); err != nil {
			return err
		}
	}
	return n.checkPorts(n.local)
}

func (p *Plan) lock() (io.Closer, error) {
	lock := flock.New(p.path(".lock"))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", p.Dir, err)
	}
	if !locked {
		return nil, fmt.Errorf("the network in %s is running already: stop it first", p.Dir)
	}
	return lock, nil
}

// genesesAtOnce bounds the memory of building them, which is gigabytes for millions of users.
const genesesAtOnce = 4

// writeGenesis builds the opening states that this host's nodes need and lack.
func (n *Network) writeGenesis(ctx context.Context, options StartOptions) error {
	if err := os.MkdirAll(n.path(genesisDir), 0o750); err != nil {
		return err
	}
	spec := genesis.Spec{Timelock: n.TimelockSeconds, Root: filepath.Dir(filepath.Dir(options.Programs.Lab))}
	spec.Release = n.Release
	for _, route := range n.Routes() {
		spec.Parties = append(spec.Parties, route.parties())
	}
	var jobs []func() error
	for _, route := range n.Scenario.Routes() {
		for _, chain := range route.Sides() {
			dir := n.path(genesisDir, route.LedgerName(chain))
			if _, err := os.Stat(dir); err == nil || !slices.ContainsFunc(n.local, Member.IsNode) {
				continue
			}
			options.Progress("funding the users and deploying the contracts on " + route.LedgerName(chain))
			if options.Schedule == nil {
				options.Schedule = n.Scenario.Schedule()
			}
			spec := spec
			spec.Schedule = options.Schedule.Routes()[route.Route()]
			jobs = append(jobs, func() error { return spec.Write(ctx, chain, dir, genesis.UserCache()) })
		}
	}
	// Hashing millions of accounts takes a minute and cannot be interrupted, but it is safe to walk away from.
	built := make(chan error, 1)
	go func() {
		var building errgroup.Group
		building.SetLimit(genesesAtOnce)
		for _, job := range jobs {
			building.Go(job)
		}
		built <- building.Wait()
	}()
	select {
	case err := <-built:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *Network) launch(programs Programs, progress func(string)) (err error) {
	crashes := make(chan supervisor.Crash, 1024) // far more than a run can have: a crashed process stays down
	optional := make(chan supervisor.Crash, cap(crashes))
	n.Crashes, n.OptionalCrashes = crashes, optional
	n.Supervisor, err = supervisor.New(func(crash supervisor.Crash) {
		if m, _ := n.Member(crash.Name); m.IsOptional() {
			progress(crash.Error() + "\n  No transfer needs it, so the network goes on.")
			optional <- crash
		} else {
			crashes <- crash
		}
	})
	if err != nil {
		return err
	}
	wired := n.wire()
	for target, listen := range wired.exchanges {
		if err := n.Exchange(listen, target); err != nil {
			return err
		}
	}
	for _, e := range wired.edges {
		if err := n.Connect(e.client, e.server, e.listen, e.target); err != nil {
			return err
		}
	}
	for _, m := range n.local {
		command := []string{programs.Trestle, string(m.Role)}
		if m.IsNode() {
			command = []string{programs.Lab, "node"}
		} else if m.Role == Database {
			command[0] = programs.Lab
		}
		_, err := n.Supervisor.Start(supervisor.Spec{
			Name:    m.Name,
			Command: append(command, "--config", n.ConfigFile(m)),
			Dir:     n.path(m.folder()),
			DataDir: n.path(m.folder(), dataDir),
			LogFile: n.LogFile(m),
			Forks:   m.Role == Database,
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Close stops every process, and frees the folder and the ports. Closing twice does no harm.
func (n *Network) Close() { n.closed.Do(n.close) }

func (n *Network) close() {
	if n.Supervisor != nil {
		_ = os.Remove(n.path(manifestFile)) // its process IDs are about to mean nothing
		n.Supervisor.Close()
	}
	for _, held := range slices.Backward(n.held) {
		_ = held.Close()
	}
}
