package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Spec says how to run a process.
type Spec struct {
	Name    string
	Command []string
	// Dir is the working directory.
	Dir string
	// DataDir holds all that the process stores, and nothing else: it is what Wipe and Rewind act on.
	DataDir string
	// LogFile is appended to with the process's output.
	LogFile string
	// Forks says that the program starts processes of its own. Faults and usage then cover those too.
	Forks bool
}

// Process is one program, through all its restarts.
type Process struct {
	Spec
	group   int
	onCrash func(Crash)

	mu      sync.Mutex
	kills   int // holds that keep it down
	freezes int // holds that keep it stopped
	// standIns are commands to run in place of its own. The last one counts.
	standIns []*[]string
	retired  bool
	life     *life // nil while it is held down
	used     Usage // by the lives that have ended
}

// life is one run of a process, from start to exit.
type life struct {
	cmd    *exec.Cmd
	doomed atomic.Bool   // the supervisor means it to end
	ended  chan struct{} // closed once cmd.ProcessState is set
	frozen bool
	forks  bool
	// crashed says that it ended by itself. It may be read once ended is closed.
	crashed bool
}

func (l *life) alive() bool {
	select {
	case <-l.ended:
		return false
	default:
		return true
	}
}

// PID returns the process's ID, or 0 if it is not running.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life == nil || !p.life.alive() {
		return 0
	}
	return p.life.cmd.Process.Pid
}

// Kill sends SIGKILL, waits for the exit, and keeps the process down until release is called.
func (p *Process) Kill() (release func() error) {
	return p.hold(&p.kills)
}

// Restart sends SIGTERM, waits for the exit, and starts the process again. It fails unless the exit was clean.
func (p *Process) Restart() error {
	var ended *life
	err := p.change(func() {
		ended = p.life
		p.end(stopGrace)
	})
	if ended == nil {
		return errors.New("it was not running")
	}
	if !ended.cmd.ProcessState.Success() {
		return errors.Join(err, fmt.Errorf("it did not stop cleanly: %s", ended.cmd.ProcessState))
	}
	return err
}

// Freeze sends SIGSTOP, and keeps the process stopped until release is called.
func (p *Process) Freeze() (release func() error) {
	return p.hold(&p.freezes)
}

// Replace kills the process and runs another command in its place, until release is called. Other holds apply
// to that as they would to the process itself.
func (p *Process) Replace(command []string) (release func() error, err error) {
	err = p.change(func() { p.standIns = append(p.standIns, &command) })
	return sync.OnceValue(func() error {
		return p.change(func() {
			p.standIns = slices.DeleteFunc(p.standIns, func(other *[]string) bool { return other == &command })
		})
	}), err
}

func (p *Process) command() []string {
	if len(p.standIns) == 0 {
		return p.Command
	}
	return *p.standIns[len(p.standIns)-1]
}

func (p *Process) hold(count *int) (release func() error) {
	_ = p.change(func() { *count++ }) // only starting can fail, and a further hold starts nothing
	return sync.OnceValue(func() error { return p.change(func() { *count-- }) })
}

// change applies a change to the holds, and then brings the real process into line with them.
func (p *Process) change(apply func()) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	apply()
	if p.retired {
		return nil
	}
	if p.kills > 0 {
		p.end(0)
		return nil
	}
	if p.life != nil && !slices.Equal(p.life.cmd.Args, p.command()) {
		p.end(0)
	}
	if p.life == nil {
		if err := p.start(); err != nil {
			return fmt.Errorf("start %s: %w", p.Name, err)
		}
	}
	p.life.setFrozen(p.freezes > 0)
	return nil
}

func (p *Process) start() error {
	log, err := os.OpenFile(p.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.Command(p.command()[0], p.command()[1:]...)
	cmd.Dir = p.Dir
	cmd.Env = append(cmd.Environ(), "GORACE=halt_on_error=1 "+os.Getenv("GORACE")) // or a race would only be logged
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: p.group}
	if err := cmd.Start(); err != nil {
		return err
	}
	l := &life{cmd: cmd, forks: p.Forks, ended: make(chan struct{})}
	p.life = l
	go func() {
		_ = cmd.Wait() // the outcome is in cmd.ProcessState
		l.crashed = !l.doomed.Load()
		close(l.ended)
		if l.crashed {
			p.report(l)
		}
	}()
	return nil
}

func (p *Process) report(l *life) {
	state := l.cmd.ProcessState
	p.onCrash(Crash{Name: p.Name, Status: state.String(), LogFile: p.LogFile, LastWords: lastWords(p.LogFile, isFault(state))})
}

func (l *life) setFrozen(frozen bool) {
	if l.frozen == frozen {
		return
	}
	if l.frozen = frozen; frozen {
		l.stopFamily()
	} else {
		l.continueFamily()
	}
}

// end ends the current life, by SIGTERM if there is any grace and then by SIGKILL.
func (p *Process) end(grace time.Duration) {
	l := p.life
	if l == nil {
		return
	}
	last := p.usage() // At exit the kernel forgets the peak, and the descendants that were killed.
	l.doomed.Store(true)
	if grace > 0 && !l.frozen {
		_ = l.cmd.Process.Signal(syscall.SIGTERM)
		select {
		case <-l.ended:
		case <-time.After(grace):
		}
	}
	l.killFamily()
	<-l.ended
	p.used = Usage{CPU: max(last.CPU, p.usage().CPU), PeakRSSBytes: last.PeakRSSBytes}
	p.life = nil
	if !l.crashed && isFault(l.cmd.ProcessState) {
		p.report(l)
	}
}

// retire ends the process for good.
func (p *Process) retire(grace time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.retired = true
	p.end(grace)
}
