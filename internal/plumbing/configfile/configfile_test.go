package configfile_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/must"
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

func TestEveryAmountThatIsReadAsMillionthsIsNamed(t *testing.T) {
	const named = "25000 without quotes, which could mean 0.025 dollars"
	for text, want := range map[string]int{
		"cap = 25000": 1, "\ufeffCap = 25_000\r\n": 1, `lanes = ["1", 25000, 25000]`: 2, "[[table]]\nlimit = 25000": 1, "table = [{limit = 25000}]": 1,
		`cap = "25000"`: 0, "cap = 0": 0, "cap = 25000.5": 0,
	} {
		path := filepath.Join(t.TempDir(), "config.toml")
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		var config amounts
		must.NoError(t, configfile.Load(path, &config))
		found := configfile.CheckAmounts(path, "cap", "lanes", "limit")
		if (found == nil) != (want == 0) || strings.Count(fmt.Sprint(found), named) != want || strings.Count(fmt.Sprint(config), "0.025") != want {
			t.Errorf("%q loads as %v, with %q", text, config, found)
		}
	}
}
