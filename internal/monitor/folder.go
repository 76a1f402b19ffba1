package monitor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"trestle.example/trestle/internal/service"
	"trestle.example/trestle/protocol"
)

const (
	memoryFile  = "memory.json"
	evidenceDir = "evidence"
	fileMode    = 0o666 // Nothing here is secret, so the umask decides.
)

// folder is the data directory. The monitor never waits for it: with a full or a damaged disk, it still pauses.
type folder struct {
	dir        string
	deployment protocol.Deployment
}

// remembered names its deployment, so that a folder reused for another is noticed.
type remembered struct {
	Deployment protocol.Deployment `json:"deployment"`
	Memory
}

// load returns the zero Memory with any error, and if there is no file.
func (f folder) load() (Memory, error) {
	path := filepath.Join(f.dir, memoryFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Memory{}, nil
	}
	var saved remembered
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err == nil && saved.Deployment != f.deployment {
		err = errors.New("it belongs to another deployment")
	}
	if err != nil {
		return Memory{}, fmt.Errorf("read %s: %w", path, err)
	}
	return saved.Memory, nil
}

// save writes the evidence of each open finding, and then the memory. Evidence is never removed.
func (f folder) save(memory Memory) error {
	for _, finding := range memory.Docket.Open {
		path, text := filepath.Join(f.dir, evidenceDir, finding.ID()+".txt"), Evidence(finding)
		if old, _ := os.ReadFile(path); len(old) < len(text) { // Its details can arrive a step later.
			if err := service.Replace(path, []byte(text), fileMode); err != nil {
				return err
			}
		}
	}
	text, err := json.MarshalIndent(remembered{f.deployment, memory}, "", "  ")
	if err != nil {
		return err
	}
	return service.Replace(filepath.Join(f.dir, memoryFile), text, fileMode)
}
