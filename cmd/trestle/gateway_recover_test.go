package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestTheKeysToCancelAreReadAsPeopleSaveThem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.txt")
	if _, err := readIdempotencyKeys(path); err == nil {
		t.Error("a missing file counts as an empty one")
	}
	must.NoError(t, os.WriteFile(path, []byte("\ufeffpayroll 1\r\n\r\n payroll 2 "), 0o600))
	if got := must.Get(readIdempotencyKeys(path)); !slices.Equal(got, []string{"payroll 1", "payroll 2"}) {
		t.Errorf("%q", got)
	}
	must.NoError(t, os.WriteFile(path, []byte("payroll 1\npayroll\u00a02\n"), 0o600))
	if _, err := readIdempotencyKeys(path); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Error(err)
	}
}
