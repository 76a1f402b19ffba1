package notify

import (
	"fmt"

	"trestle.example/trestle/internal/plumbing/webhook"
)

// defaultConnections carries 16,000 events a second to a receiver that answers in 50 ms.
const defaultConnections = 16

// Config is one [[webhook]] of a gateway's file. All replicas list the same ones.
type Config struct {
	// Name is the key under which the database stores the webhook's position.
	Name       string `toml:"name"`
	URL        string `toml:"url"`
	SecretFile string `toml:"secret_file"`
	// OldSecretFile signs each request too, while the receiver changes from that secret to the new one.
	OldSecretFile string `toml:"old_secret_file,omitempty"`
	// MaxBodyBytes bounds a request's body, unless one event alone is larger.
	MaxBodyBytes int `toml:"max_body_bytes,omitempty"`
	// Connections is the most requests at once. One payment's events are always sent in order, and with 1, all events are.
	Connections int `toml:"connections,omitempty"`
}

// Files returns the paths in it, for configfile.Resolve.
func (c *Config) Files() []*string { return []*string{&c.SecretFile, &c.OldSecretFile} }

// Validate checks a file's webhooks.
func Validate(configs []Config) error {
	isTaken := map[string]bool{"": true}
	for i, c := range configs {
		switch {
		case isTaken[c.Name] || !webhook.IsURL(c.URL) || c.SecretFile == "":
			return fmt.Errorf("webhook %d needs a name of its own, an http or https url, and a secret_file", i+1)
		case c.MaxBodyBytes < 0 || c.MaxBodyBytes > webhook.MostBodyBytes:
			return fmt.Errorf("webhook %s: max_body_bytes must be from 1 to %d", c.Name, webhook.MostBodyBytes)
		case c.Connections < 0 || c.Connections > webhook.MostConnections:
			return fmt.Errorf("webhook %s: connections must be from 1 to %d", c.Name, webhook.MostConnections)
		}
		isTaken[c.Name] = true
	}
	return nil
}

// Receiver reads the webhook's secrets.
func (c *Config) Receiver() (*webhook.Receiver, error) {
	if c.OldSecretFile == "" {
		return webhook.NewReceiver(c.URL, c.SecretFile)
	}
	return webhook.NewReceiver(c.URL, c.SecretFile, c.OldSecretFile)
}
