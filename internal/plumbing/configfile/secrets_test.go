package configfile_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
)

type nodes struct {
	URLs []string `toml:"urls"`
}

type ofRoute struct{ nodes }

type withSecrets struct {
	named
	Database string             `toml:"database,omitempty"`
	Routes   map[string]ofRoute `toml:"route"`
}

func TestURLsComeFromFilesAndTheEnvironment(t *testing.T) {
	folder := t.TempDir()
	path := filepath.Join(folder, "config.toml")
	must.NoError(t, os.WriteFile(path, []byte("name = 'env:NODE'\ndatabase = 'file:database'\n[route.cedar]\nurls = ['http://a', 'env:NODE']"), 0o600))
	expectError := func(phrase string) {
		t.Helper()
		if err := configfile.Load(path, new(withSecrets)); err == nil || !strings.Contains(err.Error(), phrase) {
			t.Errorf("want an error about %s, got %v", phrase, err)
		}
	}
	t.Setenv("NODE", "")
	expectError(`urls: the environment variable "NODE" is not set`)
	t.Setenv("NODE", `https://b/"key"`)
	expectError("database: open " + filepath.Join(folder, "database"))
	must.NoError(t, os.WriteFile(filepath.Join(folder, "database"), []byte("\n"), 0o600))
	expectError("database is empty")

	must.NoError(t, os.WriteFile(filepath.Join(folder, "database"), []byte("\ufeffpostgres://u:p@db/x\r\n"), 0o600))
	var got withSecrets
	must.NoError(t, configfile.Load(path, &got))
	want := withSecrets{named{"env:NODE"}, "postgres://u:p@db/x", map[string]ofRoute{"cedar": {nodes{[]string{"http://a", `https://b/"key"`}}}}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
