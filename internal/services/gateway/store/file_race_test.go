package store

import (
	"testing"
	"testing/synctest"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestTwoProgramsCanOpenANewFileTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := t.TempDir() + "/gateway.db"
		first := must.Get(fileAt(path))
		defer first.close()
		must.NoError(t, first.inUse.Lock())
		opened := make(chan error)
		go func() {
			second, _, err := openFile(t.Context(), path, false)
			if err == nil {
				second.close()
			}
			opened <- err
		}()
		synctest.Wait()
		must.NoError(t, first.needChecksums(t.Context(), "", true, false))
		must.NoError(t, first.inUse.Unlock())
		must.NoError(t, <-opened)
	})
}
