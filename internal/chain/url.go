package chain

import (
	"fmt"
	"net/url"
	"slices"
)

// CheckURLs validates the node URLs under a configuration key. It never quotes them: they may hold API keys.
func CheckURLs(key string, urls ...string) error {
	if len(urls) == 0 {
		return fmt.Errorf("%s needs at least one node", key)
	}
	for _, raw := range urls {
		parsed, err := url.Parse(raw)
		if err != nil || parsed.Host == "" || !slices.Contains([]string{"ws", "wss", "http", "https"}, parsed.Scheme) {
			return fmt.Errorf("%s must be a ws, wss, http or https URL, such as \"ws://127.0.0.1:8545\"", key)
		}
	}
	return nil
}
