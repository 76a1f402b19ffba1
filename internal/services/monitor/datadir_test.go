package monitor_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
)

// A file that is refused leaves the monitor to start from the ledgers alone. One that is taken must be what was saved.
func TestOneWrongBitOnDiskNeitherCrashesNorPauses(t *testing.T) {
	w, dir := start(t), t.TempDir()
	w.asAdmin(ashgrove, vault.PackPause())
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	path := must.Get(monitor.Save(dir, deployment, w.monitor.Memory()))
	text, want := must.Get(os.ReadFile(path)), must.Get(json.Marshal(w.monitor.Memory()))
	if memory, err := monitor.Load(dir, deployment); err != nil || !bytes.Equal(must.Get(json.Marshal(memory)), want) {
		t.Fatalf("the sound file gave %+v: %v", memory, err)
	}
	file := must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for i, sound := range text {
		must.Get(file.WriteAt([]byte{sound ^ 1}, int64(i)))
		if memory, err := monitor.Load(dir, deployment); err == nil && !bytes.Equal(must.Get(json.Marshal(memory)), want) {
			t.Fatalf("a wrong bit was believed, after %q", text[max(i-24, 0):i])
		}
		must.Get(file.WriteAt([]byte{sound}, int64(i)))
	}
}

// The option took a node's head for the ledger's newest block, so a node on a replaced branch made it pause an honest bridge.
func TestCountingOnTheNextSlotCannotBeTurnedOn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "monitor.toml")
	must.Do(os.WriteFile(path, []byte("[ashgrove]\nmin_block_time = '12s'\ncount_on_next_slot = true\n"), 0o600))
	if _, err := monitor.LoadConfig(path); err == nil || !strings.Contains(err.Error(), "count_on_next_slot") {
		t.Errorf("the error is %v", err)
	}
}

// The file was saved by the code of 0.2.0, after a forgery that these ledgers do not have.
func TestAMemoryOfTheLastReleaseStillPauses(t *testing.T) {
	w := start(t)
	w.stop()
	w.memory = must.Get(monitor.Load("testdata/version2", deployment))
	w.restart()
	w.wantPaused(13*time.Second, forged...)
}
