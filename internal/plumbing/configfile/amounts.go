package configfile

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"trestle.example/trestle/protocol"
)

// CheckAmounts refuses each whole number that a file gives for one of some keys, in any table.
// The keys are those of amounts, for which Load would take such a number as millionths of a dollar.
func CheckAmounts(path string, keys ...string) (err error) {
	for _, unquoted := range unquotedIn("", peek(path), keys) {
		err = errors.Join(err, fmt.Errorf("%s: %s", path, unquoted))
	}
	return err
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
			return []string{fmt.Sprintf(`%s has %d without quotes, which could mean %s dollars; write dollars in quotes, such as "%[2]d"`, key, value, protocol.Amount(value))}
		}
	}
	return found
}
