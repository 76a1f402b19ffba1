// Package knownbug marks a test as expected to fail, for as long as the bug that it shows is open.
package knownbug

import (
	"strings"
	"testing"
)

// Expect takes what a test found wrong, or nil if the promise held. The test passes only if that mentions the symptom,
// so it fails both when the bug is gone and when something else breaks. The ID names the bug's file in journal/bugs/.
func Expect(t testing.TB, id, symptom string, found error) {
	t.Helper()
	switch {
	case found == nil:
		t.Fatalf("bug %s did not show. If it is fixed, make this an ordinary test, and update journal/bugs/%[1]s.md and the README", id)
	case !strings.Contains(found.Error(), symptom):
		t.Fatalf("bug %s should show as %q, but the test found: %v", id, symptom, found)
	default:
		t.Logf("expected failure, bug %s: %v", id, found)
	}
}
