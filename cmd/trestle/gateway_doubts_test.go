package main

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestDecisionsAreReadAsASpreadsheetSavesThem(t *testing.T) {
	for text, refusal := range map[string]string{
		"\ufeffid,decision,why\r\npay_1,unpaid,\"a, b\"\r\npay_2,,\r\n": "",
		"Decision;ID\n Unpaid ;pay_1\nunpaid;pay_1\n":                   "",
		"id,decision\npay_1,paid\n":                                     `row 2: the decision "paid"`,
		"id,decision\npay_1,unpaid\npay_1,succeeded\n":                  "row 3: pay_1 has two decisions",
	} {
		path, got := filepath.Join(t.TempDir(), "doubts.csv"), decisions{}
		must.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		if err := got.read(path); err == nil && (refusal != "" || !maps.Equal(got, decisions{"pay_1": "unpaid"})) || err != nil && (refusal == "" || !strings.Contains(err.Error(), refusal)) {
			t.Errorf("%q gives %v and %v", text, got, err)
		}
	}
}
