package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"trestle.example/trestle/internal/coordinator"
	"trestle.example/trestle/internal/signer"
)

// Each manual's example must load, and each mistake in it must be named.
func TestTheManualsConfigurationsLoadAndMistakesAreNamed(t *testing.T) {
	type mistake struct{ from, to, want string }
	shared := []mistake{
		{"deployment =", "deploymen =", `.toml:1: unknown key "deploymen"`},
		{"[key]", "[key", ".toml:"},
		{"ws://", "ftp://", "ashgrove.url"},
		{`"password"`, `""`, "password_file"},
		{"127.0.0.1:91", "", "ops.listen"},
	}
	for name, service := range map[string]struct {
		load func(path string) error
		own  mistake
	}{
		"signer": {
			func(path string) error { _, err := signer.LoadConfig(path); return err },
			mistake{`"2m"`, `"0s"`, "max_head_age"},
		},
		"coordinator": {
			func(path string) error { _, err := coordinator.LoadConfig(path); return err },
			mistake{"= 500", "= 0", "[ashgrove] must be positive"},
		},
	} {
		manual, err := os.ReadFile("../../docs/" + name + ".md")
		if err != nil {
			t.Fatal(err)
		}
		example := string(regexp.MustCompile("(?s)```toml\n(.*?)```").FindSubmatch(manual)[1])
		load := func(text string) error {
			path := filepath.Join(t.TempDir(), name+".toml")
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			return service.load(path)
		}
		if err := load(example); err != nil {
			t.Errorf("the example in docs/%s.md: %v", name, err)
		}
		for _, m := range append(shared, service.own) {
			if err := load(strings.Replace(example, m.from, m.to, 1)); err == nil || !strings.Contains(err.Error(), m.want) {
				t.Errorf("%s with %s for %s: %v", name, m.to, m.from, err)
			}
		}
	}
}
