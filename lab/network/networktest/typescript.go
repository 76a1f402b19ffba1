package networktest

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// TypeScript prepares to run a file, named from the repository's root, with the SDK as built. It is one process,
// so killing it leaves nothing behind, and it ends with the test.
func TypeScript(t testing.TB, file string, args ...string) *exec.Cmd {
	t.Helper()
	root := Root(t)
	if _, err := os.Stat(filepath.Join(root, "sdk", "dist", "index.js")); err != nil {
		t.Fatal("the SDK is not built: run `make sdk`, or `make test`")
	}
	// go test cannot see what Node reads, and would keep an old result unless it had looked at those files itself.
	for _, dir := range []string{filepath.Join(root, "sdk", "dist"), filepath.Join(root, filepath.Dir(file))} {
		if err := filepath.WalkDir(dir, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, "node", append([]string{"--import", "tsx", file}, args...)...)
	command.Dir, command.Env, command.Stderr = root, os.Environ(), t.Output()
	return command
}
