package configfile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/protocol"
)

// Unquoted returns a sentence for each whole number that a file gives for one of some keys, in any table.
// The keys are those of amounts, for which Load takes such a number as millionths of a dollar.
func Unquoted(path string, keys ...string) []string {
	var file map[string]any
	if text, err := fsutil.ReadText(path); err != nil || toml.Unmarshal(text, &file) != nil {
		return nil // Load reports this.
	}
	return unquotedIn("", file, keys)
}

func unquotedIn(key string, value any, keys []string) (found []string) {
	switch value := value.(type) {
	case map[string]any:
		for _, inner := range slices.Sorted(maps.Keys(value)) {
			found = append(found, unquotedIn(inner, value[inner], keys)...)
		}
	case []any:
		for _, item := range value {
			found = append(found, unquotedIn(key, item, keys)...)
		}
	case int64:
		if value > 0 && slices.Contains(keys, strings.ToLower(key)) {
			return []string{fmt.Sprintf(`%s has %d without quotes, which means %s dollars; write dollars in quotes, such as "%[2]d"`, key, value, protocol.Amount(value))}
		}
	}
	return found
}
