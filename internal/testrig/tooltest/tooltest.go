// Package tooltest lets `go test` pass with Go alone, by skipping the tests that need another tool.
package tooltest

import (
	"os"
	"path/filepath"
	"runtime"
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
	_, thisFile, _, _ := runtime.Caller(0)
	path := filepath.Join(filepath.Dir(thisFile), "../../../.tools", name)
	_, err := os.Stat(path)
	Require(t, name, err)
	return path
}
