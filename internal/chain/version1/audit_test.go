package version1

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestAnAuditIsReadAsPeopleSaveIt(t *testing.T) {
	const report = "{\r\n\"brindle\": {\"to\": 7}, \"faults\": [{\"kind\": \"shortfall\", \"text\": \"it is short\"}]}\r\n"
	for text, isAudit := range map[string]bool{
		report: true,
		report + "trestle: the bridge is unsound: 1 faults\n":                                     true,
		must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(report)): true,
		"": false, "{}": false, "Sound.\n": false, report[:40]: false,
	} {
		path := filepath.Join(t.TempDir(), "audit.json")
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		switch audit, err := ReadAudit(path); {
		case isAudit && (err != nil || audit.Brindle.Block != 7 || len(audit.Faults) != 1):
			t.Errorf("%q gives %+v, %v", text, audit, err)
		case !isAudit && (err == nil || !strings.Contains(err.Error(), "audit --json")):
			t.Errorf("%q gives %v", text, err)
		}
	}
}
