package monitor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"trestle.example/trestle/internal/fsutil"
	"trestle.example/trestle/protocol"
)

const (
	memoryFile  = "memory.json"
	evidenceDir = "evidence"
	fileMode    = 0o666 // Nothing here is secret, so the umask decides.
)

// dataDir is the data directory. No step waits for it, so the monitor still pauses with a full or damaged disk.
type dataDir struct {
	dir        string
	deployment protocol.Deployment
}

// savedMemory includes the deployment, so that load notices a directory that was used for another bridge.
type savedMemory struct {
	Deployment protocol.Deployment `json:"deployment"`
	Memory
}

// load reads the saved Memory. It returns the zero Memory if there is no file, and with any error.
func (f dataDir) load() (Memory, error) {
	path := filepath.Join(f.dir, memoryFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Memory{}, nil
	}
	var saved savedMemory
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err == nil && saved.Deployment.Identity() != f.deployment.Identity() {
		err = errors.New("it belongs to another deployment")
	}
	if err != nil {
		return Memory{}, fmt.Errorf("read %s: %w", path, err)
	}
	return saved.Memory, nil
}

// save writes the evidence of each open finding, and then the memory. Evidence is never removed.
func (f dataDir) save(memory Memory) error {
	for _, finding := range memory.Incidents.Open {
		path, text := filepath.Join(f.dir, evidenceDir, finding.ID()+".txt"), Evidence(finding)
		if old, _ := os.ReadFile(path); len(old) < len(text) { // A finding's details can arrive a step later.
			if err := fsutil.Replace(path, []byte(text), fileMode); err != nil {
				return err
			}
		}
	}
	text, err := json.MarshalIndent(savedMemory{f.deployment, memory}, "", "  ")
	if err != nil {
		return err
	}
	return fsutil.Replace(filepath.Join(f.dir, memoryFile), text, fileMode)
}
