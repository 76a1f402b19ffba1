package signer

import (
	"os"
	"testing"
)

// Whatever has happened to the files, they give the record that was saved or an error, and never pass for no record.
func FuzzRecordFiles(f *testing.F) {
	store, saved := FileStore{Dir: f.TempDir(), Route: testRoute}, Record{Height: 7, Signed: testRoute.Origin(), Halt: "why"}
	if err := store.Save(0, saved); err != nil {
		f.Fatal(err)
	}
	whole, err := os.ReadFile(store.paths(0)[0])
	if err != nil {
		f.Fatal(err)
	}
	f.Add(whole, whole[:100])
	f.Add([]byte{}, []byte("00000000 "))

	f.Fuzz(func(t *testing.T, first, second []byte) {
		for i, content := range [][]byte{first, second} {
			if err := os.WriteFile(store.paths(0)[i], content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if record, err := store.Load(0); err == nil && record != saved {
			t.Fatalf("loaded %+v", record)
		}
	})
}
