package webhook

import (
	"cmp"
	"fmt"
	"net/url"
)

const (
	// DefaultMaxBodyBytes is the size that the specification recommends.
	DefaultMaxBodyBytes = 20_000
	// MostBodyBytes is the highest limit that may be set.
	MostBodyBytes = 4 << 20

	// defaultConnections carries the events of 600 transfers a second to a receiver that takes 500 ms. See journal/webhooks.md.
	defaultConnections = 256
	mostConnections    = 1_024
)

// Config is one [[webhook]] of a service's file.
type Config struct {
	// Name is the name under which the service stores the receiver's position. A new name starts from the oldest event that is
	// kept.
	Name string `toml:"name"`
	// URL is where events are posted.
	URL string `toml:"url"`
	// SecretFile is the file with the signing secret: 24 bytes or more in base64, with or without the prefix `whsec_`.
	SecretFile string `toml:"secret_file"`
	// OldSecretFile is a second secret that signs too, while the receiver changes from it to the new one.
	OldSecretFile string `toml:"old_secret_file,omitempty"`
	// MaxBodyBytes is the largest body: 20000 by default, and up to 4194304. An event that is larger goes alone.
	MaxBodyBytes int `toml:"max_body_bytes,omitempty"`
	// Connections is the most requests at once, up to 1024. The events of one transfer or payment always come in order, and with 1,
	// all events do. The default is 1 in the API, and 256 in a gateway.
	Connections int `toml:"connections,omitempty"`

	// A webhook that is in no file has its secrets here, and may be kept from addresses that are not public.
	Secret       string `toml:"-"`
	OldSecret    string `toml:"-"`
	IsOnlyPublic bool   `toml:"-"`
}

// Files returns the paths in it, for configfile.Resolve.
func (c *Config) Files() []*string { return []*string{&c.SecretFile, &c.OldSecretFile} }

// Receiver reads the webhook's secrets.
func (c *Config) Receiver() (*Receiver, error) {
	if c.Secret != "" {
		r := newReceiver(c.URL, c.IsOnlyPublic)
		return r, cmp.Or(r.addSecret(c.Secret), r.addSecret(c.OldSecret))
	} else if c.OldSecretFile == "" {
		return NewReceiver(c.URL, c.SecretFile)
	}
	return NewReceiver(c.URL, c.SecretFile, c.OldSecretFile)
}

// Validate checks a file's webhooks.
func Validate(configs []Config) error {
	isTaken := map[string]bool{"": true}
	for i, c := range configs {
		switch {
		case isTaken[c.Name] || !IsURL(c.URL) || c.SecretFile == "":
			return fmt.Errorf("webhook %d needs a name of its own, an http or https url, and a secret_file", i+1)
		case c.MaxBodyBytes < 0 || c.MaxBodyBytes > MostBodyBytes:
			return fmt.Errorf("webhook %s: max_body_bytes must be from 1 to %d", c.Name, MostBodyBytes)
		case c.Connections < 0 || c.Connections > mostConnections:
			return fmt.Errorf("webhook %s: connections must be from 1 to %d", c.Name, mostConnections)
		}
		isTaken[c.Name] = true
	}
	return nil
}

// IsURL reports whether a text can be a receiver's URL.
func IsURL(text string) bool {
	parsed, err := url.Parse(text)
	return err == nil && parsed.Host != "" && (parsed.Scheme == "http" || parsed.Scheme == "https")
}
