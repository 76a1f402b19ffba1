// Package tooltest lets `go test` pass with Go alone, by skipping the tests that need another tool.
package tooltest

import (
	"os"
	"path/filepath"
	"testing"
)

// Require skips the test if err says that a tool is missing. `make test` installs every tool and sets
// TRESTLE_REQUIRE_TOOLS, which makes the test fail instead, so that no test is skipped unnoticed.
func Require(t testing.TB, tool string, err error) {
	t.Helper()
	switch {
	case err == nil:
	case os.Getenv("TRESTLE_REQUIRE_TOOLS") != "":
		t.Fatalf("%s is missing: %v", tool, err)
	default:
		t.Skipf("%s is missing, and `make test` would install it: %v", tool, err)
	}
}

// Installed returns the path of a file that the Makefile installs in .tools, and calls Require for it.
func Installed(t testing.TB, name string) string {
	t.Helper()
	path := InRepository(".tools", name)
	_, err := os.Stat(path)
	Require(t, name, err)
	return path
}

// repository is found before any test can leave its package's folder.
var repository = func() string {
	dir, _ := os.Getwd()
	for dir != filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "foundry.toml")); err == nil {
			break
		}
		dir = filepath.Dir(dir)
	}
	return dir
}()

// InRepository returns a path from the repository's root.
func InRepository(elements ...string) string {
	return filepath.Join(repository, filepath.Join(elements...))
}
