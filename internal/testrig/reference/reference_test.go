package reference

import (
	"strings"
	"testing"

	"trestle.example/trestle/protocol"
)

func TestASettingWithoutACommentIsRefused(t *testing.T) {
	type config struct {
		Listen string `toml:"listen"`
	}
	_, err := source{"../../.."}.settings(config{})
	if err == nil || !strings.Contains(err.Error(), "`listen` has no description") {
		t.Errorf("got %v", err)
	}
}

func TestASettingTakesItsMeaningFromItsCommentAndItsDefaultFromTheValue(t *testing.T) {
	text, err := source{"../../.."}.settings(protocol.Labels{Name: "Cedar"})
	if want := "| `name` | `\"Cedar\"` | The ledger's name"; err != nil || !strings.Contains(text, want) {
		t.Errorf("got %v and %s, which lacks %s", err, text, want)
	}
}
