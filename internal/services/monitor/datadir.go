package monitor

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/protocol"
)

const (
	memoryFile  = "memory.json"
	evidenceDir = "evidence"
	fileMode    = 0o666 // Nothing here is secret, so the umask decides.
)

// dataDir is one route's folder. No step waits for it, so the monitor still pauses with a full or damaged disk.
type dataDir struct {
	dir   string
	route protocol.Route
}

// dataDirOf gives the first route the data directory itself.
func dataDirOf(root string, route protocol.Route) dataDir {
	if route.IsFirst {
		return dataDir{root, route}
	}
	return dataDir{filepath.Join(root, "routes", route.Name), route}
}

// savedMemory includes the deployment, so that load notices a directory that was used for another bridge.
type savedMemory struct {
	Deployment protocol.Deployment `json:"deployment"`
	Memory
}

// checkedFile is the file's outer form. A wrong digit in the memory would still parse, and look like a loss.
type checkedFile struct {
	Checksum uint32          `json:"crc32"`
	Content  json.RawMessage `json:"content"`
}

// load reads the saved Memory. It returns the zero Memory if there is no file, and with any error.
func (f dataDir) load() (Memory, error) {
	path := filepath.Join(f.dir, memoryFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Memory{}, nil
	}
	var file checkedFile
	var saved savedMemory
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err == nil && crc32.ChecksumIEEE(file.Content) != file.Checksum {
		err = errors.New("it is damaged")
	}
	if err == nil {
		err = json.Unmarshal(file.Content, &saved)
	}
	if old, found := f.route.TakenOver(); err == nil && found && saved.Deployment.Identity() == old.Identity() {
		return inherit(saved.Memory, file.Content), nil
	}
	if err == nil && saved.Deployment.Identity() != f.route.Identity() {
		err = errors.New("it belongs to another deployment")
	}
	if err != nil {
		return Memory{}, fmt.Errorf("read %s: %w", path, err)
	}
	return saved.Memory, nil
}

// inherit returns the first memory after a takeover. The new bridge has its own lanes and books, so only the key's nonces carry over.
func inherit(old Memory, content json.RawMessage) Memory {
	memory := Memory{Version1: content}
	for side, bookmark := range old.Bookmarks {
		memory.Bookmarks[side].Nudged = bookmark.Nudged
	}
	return memory
}

// save writes the evidence of each finding, and then the memory. Evidence is never removed.
func (f dataDir) save(memory Memory) error {
	for _, finding := range memory.Incidents.All() {
		path, text := filepath.Join(f.dir, evidenceDir, finding.ID()+".txt"), f.route.Named(Evidence(finding))
		if old, _ := os.ReadFile(path); len(old) < len(text) { // A finding's details can arrive a step later.
			if err := fsutil.Replace(path, []byte(text), fileMode); err != nil {
				return err
			}
		}
	}
	text, err := json.MarshalIndent(savedMemory{f.route.Deployment, memory}, "", "  ")
	if err != nil {
		return err
	}
	text = fmt.Appendf(nil, "{\"crc32\": %d, \"content\": %s}\n", crc32.ChecksumIEEE(text), text)
	return fsutil.Replace(filepath.Join(f.dir, memoryFile), text, fileMode)
}
