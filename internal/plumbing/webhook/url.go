package webhook

import "net/url"

// IsURL reports whether a text can be a receiver's URL.
func IsURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https")
}
