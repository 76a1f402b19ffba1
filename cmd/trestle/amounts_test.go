package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/tools/deploy"
)

func TestAnAmountWithoutQuotesIsRefused(t *testing.T) {
	for text, load := range map[string]func(string) error{
		"max_unverified = 10000000":       func(path string) error { _, err := monitor.LoadConfig(path); return err },
		"[brindle]\ndaily_cap = 10000000": func(path string) error { _, err := deploy.LoadPlan(path); return err },
	} {
		path := filepath.Join(t.TempDir(), "config.toml")
		must.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		if err := load(path); err == nil || !strings.Contains(err.Error(), `write dollars in quotes, such as "10000000"`) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
