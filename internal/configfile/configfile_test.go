package configfile_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"trestle.example/trestle/internal/configfile"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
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

type amounts struct {
	named
	Cap    protocol.Amount   `toml:"cap"`
	Lanes  []protocol.Amount `toml:"lanes"`
	Tables []struct {
		Limit *protocol.Amount `toml:"limit"`
	} `toml:"table"`
}

func TestAnAmountIsNeverReadAsMillionths(t *testing.T) {
	for _, text := range []string{"cap = 25000", "Cap = 25_000", `lanes = ["1", 25000]`, "[[table]]\nlimit = 25000", "table = [{limit = 25000}]"} {
		var config amounts
		if err := configfile.Parse("file", []byte(text), &config); err == nil || !strings.Contains(err.Error(), "25000") || !strings.Contains(err.Error(), "in quotes") {
			t.Errorf("%s loads as %+v: %v", text, config, err)
		}
	}
	for text, want := range map[string]protocol.Amount{`cap = "2.5" # dollars`: 2_500_000, "cap = '3'\r\n": 3 * protocol.Unit, "cap = 0": 0, "cap = 0.5": 500_000} {
		config := amounts{Cap: 1}
		if err := configfile.Parse("file", []byte(text), &config); err != nil || config.Cap != want {
			t.Errorf("%s loads as %s: %v", text, config.Cap, err)
		}
	}
}
