package monitor

import (
	"path/filepath"

	"trestle.example/trestle/protocol"
)

// Save writes a memory as Run does, and returns its file.
func Save(dir string, deployment protocol.Deployment, memory Memory) (string, error) {
	return filepath.Join(dir, memoryFile), dataDirOf(dir, protocol.OnlyRoute(deployment)).save(memory)
}

// Load reads a memory as Run does.
func Load(dir string, deployment protocol.Deployment) (Memory, error) {
	return dataDirOf(dir, protocol.OnlyRoute(deployment)).load()
}
