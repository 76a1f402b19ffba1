package supervisor

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestFaultsReachTheChildrenOfAProgramThatForks(t *testing.T) {
	if _, err := os.Stat("/proc/self/stat"); err != nil {
		t.Skip("children are found through /proc")
	}
	s, dir := must.Get(New(func(crash Crash) { t.Error(crash) })), t.TempDir()
	defer s.Close()
	spec := Spec{Name: "parent", Command: []string{"sh", "-c", "sleep 600 & echo $!; wait"}, Dir: dir, LogFile: filepath.Join(dir, "log"), Forks: true}
	parent, child := must.Get(s.Start(spec)), 0
	for ; child == 0; time.Sleep(time.Millisecond) {
		child, _ = strconv.Atoi(strings.TrimSpace(string(must.Get(os.ReadFile(spec.LogFile)))))
	}

	thaw := parent.Freeze()
	if hasThreadOutside(child, "T") {
		t.Error("the child of a frozen process is running")
	}
	must.NoError(t, thaw())
	if !hasThreadOutside(child, stoppedOrDead) {
		t.Error("the child was not continued")
	}
	if parent.Kill(); hasThreadOutside(child, dead) {
		t.Error("the child outlived its parent")
	}
}
