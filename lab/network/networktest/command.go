package networktest

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
)

// Command prepares a program, which is killed after the limit or when the test ends.
func Command(t testing.TB, limit time.Duration, program string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, program, args...)
	command.Env = os.Environ()
	return command
}

// Running is a program that has started. Its output may be read once it has exited.
type Running struct {
	*exec.Cmd
	Out, Err bytes.Buffer
	t        testing.TB
}

// Begin starts a command and captures its output.
func Begin(t testing.TB, command *exec.Cmd) *Running {
	t.Helper()
	r := &Running{Cmd: command, t: t}
	r.Stdout, r.Stderr = &r.Out, &r.Err
	must.NoError(t, r.Start())
	return r
}

// Finish waits for the program. If it failed, the error includes all of its output.
func (r *Running) Finish() error {
	if err := r.Wait(); err != nil {
		return fmt.Errorf("%v: %w\n%s%s", r.Args, err, &r.Out, &r.Err)
	}
	return nil
}

// Expect waits for the program, checks its exit code and that it printed every phrase, and returns all of its output.
func (r *Running) Expect(code int, phrases ...string) string {
	r.t.Helper()
	_ = r.Wait() // The exit code says as much.
	output := r.Out.String() + r.Err.String()
	if r.ProcessState.ExitCode() != code || slices.ContainsFunc(phrases, func(p string) bool { return !strings.Contains(output, p) }) {
		r.t.Fatalf("%v: want exit code %d and %q, got %s:\n%s", r.Args, code, phrases, r.ProcessState, output)
	}
	return output
}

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
		must.NoError(t, filepath.WalkDir(dir, func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	command := Command(t, 2*Patience, "node", append([]string{"--import", "tsx", file}, args...)...)
	command.Dir, command.Stderr = root, t.Output()
	return command
}
