package supervisor

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never saw that", what)
		}
	}
}

func needsProc(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
}

func newSupervisor(t *testing.T) *Supervisor {
	t.Helper()
	s, err := New(func(crash Crash) { t.Error(crash) })
	must.NoError(t, err)
	t.Cleanup(s.Close)
	return s
}

func script(dir, name, text string) Spec {
	return Spec{
		Name: name, Command: []string{"/bin/sh", "-c", text},
		DataDir: filepath.Join(dir, name), LogFile: filepath.Join(dir, name+".log"),
	}
}

func sleeper(t *testing.T) *Process {
	t.Helper()
	dir := t.TempDir()
	p, err := newSupervisor(t).Start(script(dir, "sleeper", "exec sleep 600"))
	must.NoError(t, err)
	must.NoError(t, os.Mkdir(p.DataDir, 0o700))
	return p
}

func TestOverlappingKillsEndWithTheLast(t *testing.T) {
	p := sleeper(t)
	original := p.PID()
	first, second := p.Kill(), p.Kill()
	if err := syscall.Kill(original, 0); !errors.Is(err, syscall.ESRCH) {
		t.Fatalf("the process survived: %v", err)
	}
	must.NoError(t, first())
	must.NoError(t, first())
	if p.PID() != 0 {
		t.Fatal("it returned while a second fault held it down")
	}
	must.NoError(t, second())
	if p.PID() == 0 {
		t.Fatal("it did not return")
	}
}

func TestFreezeOutlastsARestart(t *testing.T) {
	needsProc(t)
	p := sleeper(t)
	thaw := p.Freeze()
	if state := p.State(); state != "T" {
		t.Fatalf("state %q when frozen", state)
	}
	must.NoError(t, p.Kill()())
	if state := p.State(); state != "T" {
		t.Fatalf("state %q after a restart under a freeze", state)
	}
	must.NoError(t, thaw())
	eventually(t, "it runs again", func() bool { return p.State() == "S" })
}

func TestThawDoesNotReviveAKilledProcess(t *testing.T) {
	p := sleeper(t)
	thaw := p.Freeze()
	p.Kill()
	must.NoError(t, thaw())
	if p.PID() != 0 {
		t.Fatal("it returned")
	}
}

func TestAStandInIsSubjectToOtherHolds(t *testing.T) {
	p := sleeper(t)
	restart := p.Kill()
	restore, err := p.Replace([]string{"/bin/sh", "-c", "echo impostor; exec sleep 600"})
	must.NoError(t, err)
	if p.PID() != 0 {
		t.Fatal("the stand-in runs though the process is held down")
	}
	must.NoError(t, restart())
	eventually(t, "the stand-in runs", func() bool { return strings.Contains(lastWords(p.LogFile, false), "impostor") })
	standIn := p.PID()
	must.NoError(t, restore())
	if p.PID() == standIn || p.PID() == 0 {
		t.Fatal("the process did not return")
	}
}

func TestRewindAndWipe(t *testing.T) {
	p := sleeper(t)
	write := func(name, text string) {
		must.NoError(t, os.WriteFile(filepath.Join(p.DataDir, name), []byte(text), 0o600))
	}
	must.NoError(t, os.Mkdir(filepath.Join(p.DataDir, "db"), 0o700))
	write("db/log", "old")
	write("db/1.sst", "table")
	snapshot := filepath.Join(t.TempDir(), "snapshot")
	must.NoError(t, p.Snapshot(snapshot))
	write("db/log", "newer")
	write("db/2.sst", "table")
	must.NoError(t, os.Remove(filepath.Join(p.DataDir, "db/1.sst")))

	release, err := p.Rewind(snapshot)
	must.NoError(t, err)
	must.NoError(t, release())
	if log, _ := os.ReadFile(filepath.Join(p.DataDir, "db/log")); string(log) != "old" || p.DiskBytes() != int64(len("old"+"table")) {
		t.Fatalf("after a rewind the log says %q and the data is %d bytes", log, p.DiskBytes())
	}

	release, err = p.Wipe()
	must.NoError(t, err)
	must.NoError(t, release())
	if p.DiskBytes() != 0 || p.PID() == 0 {
		t.Fatalf("after a wipe it has %d bytes and pid %d", p.DiskBytes(), p.PID())
	}
}

func TestUsageSurvivesARestart(t *testing.T) {
	needsProc(t)
	p, err := newSupervisor(t).Start(script(t.TempDir(), "busy", "while :; do :; done"))
	must.NoError(t, err)
	eventually(t, "it used some CPU", func() bool { return p.Usage().CPU > 50*time.Millisecond })
	p.Kill()
	if usage := p.Usage(); usage.CPU < 40*time.Millisecond || usage.PeakRSSBytes == 0 || usage.RSSBytes != 0 {
		t.Fatalf("usage once dead: %+v", usage)
	}
}

func TestCrashIsReportedWithItsLastWords(t *testing.T) {
	crashes := make(chan Crash, 1)
	s, err := New(func(crash Crash) { crashes <- crash })
	must.NoError(t, err)
	defer s.Close()
	_, err = s.Start(script(t.TempDir(), "doomed", "echo the disk is full; exit 3"))
	must.NoError(t, err)
	if text := (<-crashes).Error(); !strings.Contains(text, "doomed stopped (exit status 3)") || !strings.Contains(text, "the disk is full") {
		t.Fatal(text)
	}
}

func TestEdgeStaysCutUntilBothEndsAreBack(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	must.NoError(t, err)
	defer server.Close()
	s := newSupervisor(t)
	must.NoError(t, s.Connect("a", "b", "127.0.0.1:0", server.Addr().String()))
	healA, healB := s.Cut("a"), s.Cut("b")
	healA()
	s.Slow("a", time.Millisecond)()

	client, err := net.Dial("tcp", s.Edges("b")[0].Addr())
	must.NoError(t, err)
	defer client.Close()
	_, _ = client.Write([]byte("x"))
	eventually(t, "the cut held the connection", func() bool { return s.Traffic("a").Held == 1 })
	healB()
	eventually(t, "the byte arrived", func() bool { return s.Traffic("a").ForwardedBytes == 1 })
}

// TestNoChildSurvivesSIGKILL runs itself as a supervisor with one running and one frozen child, and kills it.
func TestNoChildSurvivesSIGKILL(t *testing.T) {
	needsProc(t)
	if dir := os.Getenv("SUPERVISE_IN"); dir != "" {
		s := newSupervisor(t)
		running, _ := s.Start(script(dir, "running", "trap '' HUP; exec sleep 600"))
		frozen, _ := s.Start(script(dir, "frozen", "trap '' HUP; exec sleep 600"))
		frozen.Freeze()
		fmt.Println(running.PID(), frozen.PID())
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	parent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), "SUPERVISE_IN="+t.TempDir())
	_, err := parent.StdinPipe()
	must.NoError(t, err)
	output, err := parent.StdoutPipe()
	must.NoError(t, err)
	must.NoError(t, parent.Start())
	var pids [2]int
	_, err = fmt.Fscan(bufio.NewReader(output), &pids[0], &pids[1])
	must.NoError(t, err)
	must.NoError(t, parent.Process.Kill())
	_ = parent.Wait()
	for _, pid := range pids {
		eventually(t, "the child died", func() bool { return !isAlive(pid) })
	}
}

func isAlive(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && !strings.Contains(string(stat), ") Z ")
}

func TestRestartDemandsACleanExit(t *testing.T) {
	dir := t.TempDir()
	spec := script(dir, "polite", "trap 'exit 0' TERM; echo listening; while :; do sleep 0.05; done")
	polite, err := newSupervisor(t).Start(spec)
	must.NoError(t, err)
	eventually(t, "it catches SIGTERM", func() bool { return lastWords(spec.LogFile, false) == "listening" })
	before := polite.PID()
	must.NoError(t, polite.Restart())
	if after := polite.PID(); after == 0 || after == before {
		t.Errorf("it was process %d, and is %d", before, after)
	}
	if err := sleeper(t).Restart(); err == nil {
		t.Error("death by the signal passed for a clean exit")
	}
}

func TestPanicOrRaceWhileStoppingIsACrash(t *testing.T) {
	for ending, want := range map[string]string{
		`printf "panic: closed\n1\n2\n3\n"; exit 2`:        "panic: closed",
		`echo "WARNING: DATA RACE"; echo $GORACE; exit 66`: "halt_on_error=1",
		`exit 0`: "",
	} {
		var said string
		s := must.Get(New(func(crash Crash) { said = crash.Error() }))
		p := must.Get(s.Start(script(t.TempDir(), "node", "trap '"+ending+"' TERM; echo up; while :; do sleep 0.05; done")))
		eventually(t, "it is up", func() bool { return len(must.Get(os.ReadFile(p.LogFile))) > 0 })
		if s.Close(); (said == "") != (want == "") || !strings.Contains(said, want) {
			t.Errorf("after %s, the crash is %q", ending, said)
		}
	}
}
