package keys_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
)

func TestADamagedKeystoreIsRefused(t *testing.T) {
	private := must.Get(crypto.GenerateKey())
	whole := must.Get(keystore.EncryptKey(&keystore.Key{Address: crypto.PubkeyToAddress(private.PublicKey), PrivateKey: private}, "secret", 2, 1))
	dir := t.TempDir()
	config := keys.Config{Keystore: filepath.Join(dir, "key.json"), PasswordFile: filepath.Join(dir, "password")}
	must.NoError(t, os.WriteFile(config.PasswordFile, []byte("secret\n"), 0o600))
	for _, c := range []struct{ pattern, replacement, want string }{
		{`"salt"`, `"sald"`, "damaged"},
		{`"iv":"\w\w`, `"iv":"`, "damaged"},
		{`"iv":"\w+`, `"iv":"` + strings.Repeat("0", 32), "is not its key's"}, // The format's checksum leaves that out.
		{`"address":"\w+`, `"address":"` + strings.Repeat("1", 40), "is not its key's"},
		{`"address":"\w+",`, "", ""},
	} {
		must.NoError(t, os.WriteFile(config.Keystore, regexp.MustCompile(c.pattern).ReplaceAll(whole, []byte(c.replacement)), 0o600))
		if _, err := keys.Open(config); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s changed, it gives %v", c.pattern, err)
		}
	}
}
