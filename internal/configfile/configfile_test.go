package configfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"trestle.example/trestle/internal/configfile"
	"trestle.example/trestle/internal/must"
)

type named struct {
	Name string `toml:"name"`
}

func (named) Validate() error { return nil }

func TestAFileFromWindowsLoadsAsACleanOneDoes(t *testing.T) {
	const text = "# Ours\r\nname = \"José\"\r\n"
	for form, saved := range map[string]string{
		"CRLF":            text,
		"byte order mark": "\ufeff" + text,
		"UTF-16":          must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)),
	} {
		path := filepath.Join(t.TempDir(), "config.toml")
		must.Do(os.WriteFile(path, []byte(saved), 0o600))
		var config named
		if err := configfile.Load(path, &config); err != nil || config.Name != "José" {
			t.Errorf("with %s it loads %q: %v", form, config.Name, err)
		}
	}
}
