package supervisor

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// descendants lists the processes below a life's own, parents first. Each of PostgreSQL's leads a session of its own,
// so no signal to a process group reaches them.
func (l *life) descendants() (found []procfs.Proc) {
	if !l.forks || !l.alive() {
		return nil
	}
	all, _ := procfs.AllProcs()
	children := map[int][]procfs.Proc{}
	for _, proc := range all {
		if stat, err := proc.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], proc)
		}
	}
	found = children[l.cmd.Process.Pid]
	for i := 0; i < len(found); i++ {
		found = append(found, children[found[i].PID]...)
	}
	return found
}

// stopFamily stops the process and its descendants, and looks again for any that were born meanwhile.
func (l *life) stopFamily() {
	if l.cmd.Process.Signal(syscall.SIGSTOP) != nil {
		return
	}
	awaitStates(l.cmd.Process.Pid, stoppedOrDead)
	stopped := map[int]bool{}
	for known := -1; known < len(stopped); {
		known = len(stopped)
		for _, proc := range l.descendants() {
			_ = syscall.Kill(proc.PID, syscall.SIGSTOP)
			awaitStates(proc.PID, stoppedOrDead)
			stopped[proc.PID] = true
		}
	}
}

func (l *life) continueFamily() {
	for _, proc := range l.descendants() {
		_ = syscall.Kill(proc.PID, syscall.SIGCONT)
	}
	_ = l.cmd.Process.Signal(syscall.SIGCONT)
}

// killFamily stops a family before it kills it, so that no member can react to another's death.
func (l *life) killFamily() {
	if l.forks {
		l.stopFamily()
	}
	family := l.descendants()
	for _, proc := range family {
		_ = syscall.Kill(proc.PID, syscall.SIGKILL)
	}
	_ = l.cmd.Process.Kill()
	for _, proc := range family {
		awaitStates(proc.PID, dead)
	}
}

// descendantsUsage counts the children that have ended too. Memory that several share is counted once.
func (l *life) descendantsUsage() (cpu time.Duration, memoryBytes uint64) {
	const tick = 10 * time.Millisecond // of /proc, on every architecture
	for _, proc := range l.descendants() {
		if stat, err := proc.Stat(); err == nil {
			cpu += tick * (time.Duration(stat.UTime+stat.STime) + time.Duration(stat.CUTime+stat.CSTime))
		}
		if memory, err := proc.ProcSMapsRollup(); err == nil {
			memoryBytes += memory.Pss
		}
	}
	return cpu, memoryBytes
}
