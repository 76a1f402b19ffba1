package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
)

func TestAListOfReferencesReadsTheSameHoweverItWasSaved(t *testing.T) {
	want := []client.Reference{client.Text("a,b"), client.Text("017"), client.Text("b"), client.Number("default", 17), client.Number("default", 18)}
	for _, content := range []string{"017\nb", "\ufeff017\r\n\r\nb\r\n", "017\rb\r"} {
		path := filepath.Join(t.TempDir(), "references.txt")
		must.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if _, got, err := (referenceFlags{texts: []string{"a,b"}, files: []string{path}, numbers: []string{"017-18"}}).parse("burn"); !slices.Equal(got, want) {
			t.Errorf("%q gave %v, %v", content, got, err)
		}
	}
}

func TestAMistypedListOfReferencesIsRefused(t *testing.T) {
	mistakes := []referenceFlags{
		{}, {texts: []string{""}}, {texts: []string{"a"}, series: []string{"s"}},
		{numbers: []string{"1"}, series: []string{""}}, {numbers: []string{"1", "2"}, series: []string{"a", "b"}},
	}
	for _, number := range []string{"", "-1", "1-", "2-1", "0x10", "1,000", "1e3", "0-1000000", "281474976710655"} {
		mistakes = append(mistakes, referenceFlags{numbers: []string{number}})
	}
	for _, flags := range mistakes {
		if _, got, err := flags.parse("deposit"); err == nil {
			t.Errorf("%+v gave %d references", flags, len(got))
		}
	}
}
