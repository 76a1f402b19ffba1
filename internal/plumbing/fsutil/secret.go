package fsutil

import (
	"fmt"
	"os"
	"strings"
)

// FromEnvironment, written before a variable's name, stands in for the path of a secret's file.
const FromEnvironment = "env:"

// ReadSecret returns the bytes of a file, or of the variable that "env:NAME" names. An empty variable is an error, since
// that is what a container gets when its secret was left out.
func ReadSecret(source string) ([]byte, error) {
	name, isVariable := strings.CutPrefix(source, FromEnvironment)
	if !isVariable {
		return os.ReadFile(source)
	}
	if secret := os.Getenv(name); secret != "" {
		return []byte(secret), nil
	}
	return nil, fmt.Errorf("the environment variable %q is not set, or is empty", name)
}

// ReadSecretText is ReadSecret for a secret that is decoded as ReadText decodes a file, and has no spaces at its ends.
func ReadSecretText(source string) (string, error) {
	text, err := decoded(ReadSecret(source))
	return strings.TrimSpace(string(text)), err
}
