package supervisor

import (
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what a process has used, over all its restarts. Memory, and the CPU time of a process that is still
// running, come from /proc and are zero on a system without it.
type Usage struct {
	CPU          time.Duration
	RSSBytes     uint64
	PeakRSSBytes uint64
}

// Usage returns what the process has used so far.
func (p *Process) Usage() Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.usage()
}

func (p *Process) usage() Usage {
	usage := p.used
	if p.life == nil {
		return usage
	}
	if !p.life.alive() {
		// The exit status has a peak RSS too, but it counts the parent's memory from before the exec.
		usage.CPU += p.life.cmd.ProcessState.UserTime() + p.life.cmd.ProcessState.SystemTime()
		return usage
	}
	proc, err := procfs.NewProc(p.life.cmd.Process.Pid)
	if err != nil {
		return usage
	}
	if stat, err := proc.Stat(); err == nil {
		usage.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := proc.NewStatus(); err == nil {
		usage.RSSBytes = status.VmRSS
		usage.PeakRSSBytes = max(usage.PeakRSSBytes, status.VmHWM)
	}
	cpu, memoryBytes := p.life.descendantsUsage()
	usage.CPU, usage.RSSBytes = usage.CPU+cpu, usage.RSSBytes+memoryBytes
	// The kernel keeps no peak for a family, so that is the most that was ever read here.
	usage.PeakRSSBytes = max(usage.PeakRSSBytes, usage.RSSBytes)
	p.used.PeakRSSBytes = usage.PeakRSSBytes
	return usage
}

// State is the kernel's letter for what the process is doing, "T" when frozen. It is empty if the process
// is not running, or there is no /proc.
func (p *Process) State() string {
	p.mu.Lock() // or another fault could kill it between the two steps
	defer p.mu.Unlock()
	if p.life == nil {
		return ""
	}
	proc, err := procfs.NewProc(p.life.cmd.Process.Pid)
	if err != nil {
		return ""
	}
	stat, _ := proc.Stat()
	return stat.State
}

// Sets of the kernel's letters for states.
const (
	dead          = "ZX"
	stoppedOrDead = "T" + dead
)

// awaitStates waits for a signal to reach every thread: one that is inside a write finishes it first.
func awaitStates(pid int, states string) {
	const patience = 5 * time.Second
	for start := time.Now(); time.Since(start) < patience && hasThreadOutside(pid, states); {
		time.Sleep(time.Millisecond)
	}
}

func hasThreadOutside(pid int, states string) bool {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && !strings.Contains(states, stat.State) {
			return true
		}
	}
	return false
}
