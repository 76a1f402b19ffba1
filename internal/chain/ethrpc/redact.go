package ethrpc

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"net/url"
	"slices"
	"strings"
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

// CheckOwnNode is CheckURLs for a service that trusts what its node shows, and so must never fail over to another.
func CheckOwnNode(key string, urls []string) error {
	if len(urls) > 1 {
		return fmt.Errorf("%s must list exactly one node, your own: an attacker who took it down could force a failover to another", key)
	}
	return CheckURLs(key, urls...)
}

// redactedError is an error whose text has had secrets removed.
type redactedError struct {
	error
	text string
}

func (c redactedError) Error() string { return c.text }
func (c redactedError) Unwrap() error { return c.error }

// redact removes from an error every part of the node's URL that may be an API key, since providers quote them.
func redact(address string, err error) error {
	const shortestKey = 8 // Anything shorter is a word such as "v2", which may occur by chance.
	parsed, parseErr := url.Parse(address)
	if parseErr != nil {
		return err
	}
	password, _ := parsed.User.Password()
	// A provider may quote a key as it was sent, decoded, or encoded again.
	sent := slices.Concat(strings.Split(parsed.EscapedPath(), "/"), []string{parsed.User.Username(), password})
	for pair := range strings.SplitSeq(parsed.RawQuery, "&") {
		name, value, _ := strings.Cut(pair, "=")
		sent = append(sent, cmp.Or(strings.TrimLeft(value, "="), name))
	}
	secrets := []string{base64.StdEncoding.EncodeToString([]byte(parsed.User.Username() + ":" + password))}
	for _, raw := range sent {
		inPath, _ := url.PathUnescape(raw)
		inQuery, _ := url.QueryUnescape(raw)
		secrets = append(secrets, raw, inPath, inQuery, url.QueryEscape(inPath), url.QueryEscape(inQuery), url.PathEscape(inPath))
	}
	slices.SortFunc(secrets, func(a, b string) int { return cmp.Compare(len(b), len(a)) }) // One may be a part of another.
	text := err.Error()
	for _, secret := range secrets {
		if len(secret) >= shortestKey {
			text = strings.ReplaceAll(text, secret, "…")
		}
	}
	return redactedError{err, text}
}
