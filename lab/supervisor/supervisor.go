// Package supervisor runs a set of processes and the links between them, and does to them what machines and
// networks do: it kills, freezes, cuts off and slows them, and loses or rewinds their data.
//
// Every fault is a hold, which lasts until its release function is called. Holds are counted, so faults may
// overlap in any way: a process that two faults killed returns when both have ended, and returns frozen if a
// third still freezes it. The package knows nothing of ledgers or bridges.
package supervisor

import (
	"fmt"
	"io"
	"net"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// stopGrace is how long a process has to shut down by itself before it is killed.
const stopGrace = 10 * time.Second

// watchdogScript waits for its standard input to close, and then kills its own process group. The kernel sends
// SIGHUP to a group that is orphaned while a member is frozen, hence the trap.
const watchdogScript = `trap '' HUP INT TERM; read -r _; kill -KILL 0`

// Supervisor owns processes and links. Its methods are safe for concurrent use.
type Supervisor struct {
	// The watchdog leads the process group of all children, and reads from a pipe whose other end only this
	// process holds. However this process ends, SIGKILL included, the pipe closes and the children die.
	watchdog *exec.Cmd
	lifeline io.Closer

	onCrash func(Crash)

	mu        sync.Mutex
	processes []*Process
	edges     []*Edge
	exchanges []net.Listener
	cuts      map[string]int
	delays    map[string]time.Duration
}

// New returns a supervisor that calls onCrash whenever a process ends without being told to, in which case it is not
// started again, and whenever one panics or reports a data race while it stops. onCrash must not call the process.
func New(onCrash func(Crash)) (*Supervisor, error) {
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	lifeline, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	return &Supervisor{
		watchdog: watchdog, lifeline: lifeline, onCrash: onCrash,
		cuts: map[string]int{}, delays: map[string]time.Duration{},
	}, nil
}

// Start starts a process and takes charge of it.
func (s *Supervisor) Start(spec Spec) (*Process, error) {
	p := &Process{Spec: spec, group: s.watchdog.Process.Pid, onCrash: s.onCrash}
	if err := p.change(func() {}); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.processes = append(s.processes, p)
	return p, nil
}

// Process returns the process of that name, or nil.
func (s *Supervisor) Process(name string) *Process {
	for _, p := range s.Processes() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// Processes returns all processes, in the order they were started.
func (s *Supervisor) Processes() []*Process {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.processes[:len(s.processes):len(s.processes)]
}

// Close asks every process to stop, kills those that do not, and closes the links.
func (s *Supervisor) Close() {
	var stopping sync.WaitGroup
	for _, p := range s.Processes() {
		stopping.Go(func() { p.retire(stopGrace) })
	}
	stopping.Wait()

	for _, exchange := range s.exchanges {
		_ = exchange.Close()
	}
	for _, edge := range s.Edges("") {
		edge.Close()
	}
	_ = s.lifeline.Close()
	_ = s.watchdog.Wait() // it always ends by its own SIGKILL
}
