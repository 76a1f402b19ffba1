package signer

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// platter models what a power cut leaves of a folder: a file's content as of its last sync, under a name
// that the folder had at its own last sync.
type platter struct {
	*testing.T
	files, drafts map[string][]byte
	// duringWrite is shown the folder as it would be if the power failed while a file was being overwritten.
	duringWrite func(files map[string][]byte)
}

func (p *platter) fsync(file *os.File) error {
	if entries, err := os.ReadDir(file.Name()); err == nil {
		for _, entry := range entries {
			if content, synced := p.drafts[entry.Name()]; synced {
				p.files[entry.Name()] = content
				delete(p.drafts, entry.Name())
			}
		}
		return nil
	}
	content, err := os.ReadFile(file.Name())
	name, isDraft := strings.CutSuffix(filepath.Base(file.Name()), ".new")
	if isDraft {
		p.drafts[name] = content
	} else if _, exists := p.files[name]; exists {
		p.files[name] = content[:20]
		p.duringWrite(p.files)
		p.files[name] = content
	}
	return err
}

// boot returns a store on a new folder with these files.
func (p *platter) boot(files map[string][]byte) FileStore {
	store := FileStore{Dir: p.TempDir(), Route: testRoute}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(store.Dir, name), content, 0o600); err != nil {
			p.Fatal(err)
		}
	}
	return store
}

func TestARecordSurvivesAPowerCutDuringAndAfterASave(t *testing.T) {
	const first, second = "deposits-epoch-0.a", "deposits-epoch-0.b"
	older, newer := Record{Height: 1}, Record{Height: 1, Halt: "a contradiction"}
	for name, damage := range map[string]func(files map[string][]byte){
		"both copies are whole":      func(map[string][]byte) {},
		"the first copy is damaged":  func(files map[string][]byte) { files[first] = nil },
		"the second copy is damaged": func(files map[string][]byte) { files[second] = nil },
		"the first copy is missing":  func(files map[string][]byte) { delete(files, first) },
		"the second copy is missing": func(files map[string][]byte) { delete(files, second) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := &platter{T: t, files: map[string][]byte{}, drafts: map[string][]byte{}}
			disk.duringWrite = func(files map[string][]byte) {
				if got, err := disk.boot(files).Load(0); got != older && got != newer {
					t.Errorf("a power cut during the save leaves %+v, %v", got, err)
				}
			}
			for _, record := range []Record{older, newer} {
				store := disk.boot(disk.files)
				store.fsync = disk.fsync
				if err := store.Save(0, record); err != nil {
					t.Fatal(err)
				}
				for _, lost := range []string{first, second} {
					files := maps.Clone(disk.files)
					delete(files, lost)
					if got, err := disk.boot(files).Load(0); got != record {
						t.Fatalf("a power cut after the save, and the loss of %s, leave %+v, %v; want %+v", lost, got, err, record)
					}
				}
				damage(disk.files)
			}
		})
	}
}
