package database

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestDamageToALogIsToldFromATornCommit(t *testing.T) {
	const frame = frameHeader + 4096
	live := plainFile(t)
	must.NoError(t, AddChecksums(t.Context(), live))
	db := openWithChecks(t, live)
	insert := func(times int) {
		for range times {
			must.Get(db.Writer.Exec("INSERT INTO keys VALUES ('another')")) // a page of the table, and one of the index
		}
	}
	insert(10)
	must.Get(db.Writer.Exec("PRAGMA wal_checkpoint(RESTART)")) // The older log's frames stay behind the new ones.
	insert(4)
	whole, crashed := must.Get(os.ReadFile(db.LogPath)), filepath.Join(t.TempDir(), "test.db")
	check := func(damage func(log []byte)) error {
		log := bytes.Clone(whole)
		damage(log)
		must.NoError(t, os.WriteFile(crashed+"-wal", log, 0o600))
		return CheckLog(crashed)
	}
	must.NoError(t, check(func([]byte) {}))
	if err := check(func(log []byte) { clear(log[:512]) }); !IsCorrupt(err) {
		t.Errorf("zeros for the header give %v", err)
	}
	for i := range 10 {
		at := logHeader + i*frame
		for name, damage := range map[string]func([]byte){
			"a flipped bit": func(log []byte) { log[at+frame/2] ^= 1 },
			"zeros":         func(log []byte) { clear(log[at+frameHeader : at+frame]) },
		} {
			if err := check(damage); IsCorrupt(err) != (i < 6) {
				t.Errorf("frame %d with %s gives %v", i, name, err)
			}
		}
	}
}

func TestALogThatIsBeingWrittenIsNotTakenForDamaged(t *testing.T) {
	path := plainFile(t)
	db := must.Get(Open(path, Options{}))
	defer db.Close()
	done := make(chan struct{})
	var reader sync.WaitGroup
	reader.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				if err := CheckLog(path); err != nil {
					t.Error(err)
				}
			}
		}
	})
	for range 10 {
		for range 100 {
			must.Get(db.Writer.Exec("INSERT INTO keys VALUES ('another')"))
		}
		must.Get(db.Writer.Exec("PRAGMA wal_checkpoint(RESTART)"))
	}
	close(done)
	reader.Wait()
}
