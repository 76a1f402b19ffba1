// These tests are apart from package keys, because `go mod tidy` fetches what the tests of a program's dependencies import.
package kms_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/asn1"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/keys/keystest"
	"trestle.example/trestle/internal/plumbing/keys/kmstest"
	"trestle.example/trestle/internal/plumbing/must"
	_ "trestle.example/trestle/kms/awskms"
	_ "trestle.example/trestle/kms/googlekms"
)

// inEachKMS also makes the server's credentials the machine's, so that a library which looks for those finds no real ones.
func inEachKMS(t *testing.T, test func(*testing.T, *kmstest.Server)) {
	t.Run("AWS", func(t *testing.T) {
		s := kmstest.AWS(t)
		kmstest.ClearEnv(t, "AWS_")
		t.Setenv("AWS_ACCESS_KEY_ID", "MADEUP")
		t.Setenv("AWS_SECRET_ACCESS_KEY", s.Secret)
		t.Setenv("AWS_CONFIG_FILE", os.DevNull)
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
		t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
		test(t, s)
	})
	t.Run("Google", func(t *testing.T) {
		s := kmstest.Google(t)
		t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", saved(t, string(must.Get(os.ReadFile(s.Key.CredentialsFile)))))
		test(t, s)
	})
}

func saved(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "credentials")
	must.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func parse(text string) keys.Config {
	var file struct{ Key keys.Config }
	must.Do(toml.Unmarshal([]byte(text), &file))
	return file.Key
}

func open(t *testing.T, s *kmstest.Server) keys.Key {
	t.Helper()
	key, err := keys.Open(parse(s.TOML()))
	must.NoError(t, err)
	if key.Address() != s.Address {
		t.Fatalf("opened %s, want %s", key.Address(), s.Address)
	}
	return key
}

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func TestAKeyInAKMSSignsForEthereum(t *testing.T) {
	inEachKMS(t, func(t *testing.T, s *kmstest.Server) {
		key, isParallel := open(t, s).(keys.Parallel)
		if !isParallel || key.AtOnce() < 2 {
			t.Fatal("its signatures would be made one at a time")
		}
		keystest.SignsForEthereum(t, key)
		s.Key.CredentialsFile, s.Key.Endpoint = "", s.Key.Endpoint+"/"
		keystest.SignsForEthereum(t, open(t, s))
	})
}

func TestAKMSIsAskedAgainAfterAFault(t *testing.T) {
	inEachKMS(t, func(t *testing.T, s *kmstest.Server) {
		s.Play(kmstest.Fault{Throttle: true}, kmstest.Fault{})
		key := open(t, s)
		s.Play(kmstest.Fault{Throttle: true}, kmstest.Fault{Delay: time.Hour}, kmstest.Fault{Delay: 100 * time.Millisecond})
		if _, err := key.Sign(common.Hash{1}); err != nil || s.Requests() < 3 {
			t.Errorf("got %v after %d requests", err, s.Requests())
		}
	})
}

func TestAKMSThatKeepsFailingGivesNoSignature(t *testing.T) {
	outOfRange := must.Get(asn1.Marshal([]*big.Int{new(big.Int).Lsh(common.Big1, 300), big.NewInt(-1)}))
	inEachKMS(t, func(t *testing.T, s *kmstest.Server) {
		key := open(t, s)
		for want, fault := range map[string]kmstest.Fault{
			"too many requests":              {Throttle: true},
			"not that of " + s.Address.Hex(): {OtherKey: true},
			"the signature is not":           {Signature: outOfRange},
			"holds no signature":             {Signature: []byte("text")},
		} {
			s.Play(fault)
			signature, err := key.Sign(common.Hash{1})
			if expectError(t, err, want); signature != [65]byte{} || s.Requests() > 4 {
				t.Errorf("%s: got %x after %d requests", want, signature, s.Requests())
			}
		}
		s.Play()
		keystest.SignsForEthereum(t, key)
	})
}

// silent never answers.
type silent struct{ keys.Remote }

func (silent) PublicKey(ctx context.Context) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestASilentKMSIsGivenUpWithinNineSeconds(t *testing.T) {
	config, connect := parse(kmstest.AWS(t).TOML()), keys.AWS.Connect
	keys.AWS.Connect = func(keys.KMS) (keys.Remote, error) { return silent{}, nil }
	defer func() { keys.AWS.Connect = connect }()
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		if _, err := keys.Open(config); !errors.Is(err, context.DeadlineExceeded) || time.Since(start) > 9*time.Second {
			t.Errorf("got %v after %s", err, time.Since(start))
		}
	})
}

func TestAKeyThatCannotServeDoesNotOpen(t *testing.T) {
	p256 := must.Get(x509.MarshalPKIXPublicKey(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)).Public()))
	rsa2048 := must.Get(x509.MarshalPKIXPublicKey(must.Get(rsa.GenerateKey(rand.Reader, 2048)).Public()))
	inEachKMS(t, func(t *testing.T, s *kmstest.Server) {
		for _, c := range []struct {
			faults []kmstest.Fault
			want   string
		}{
			{[]kmstest.Fault{{PublicKey: p256}}, "not on the curve secp256k1"},
			{[]kmstest.Fault{{PublicKey: rsa2048}}, "not on the curve secp256k1"},
			{[]kmstest.Fault{{PublicKey: []byte("text")}}, "holds no public key"},
			{[]kmstest.Fault{{}, {Deny: true}}, "permission denied"}, // It may be read, but not used.
		} {
			s.Play(c.faults...)
			_, err := keys.Open(parse(s.TOML()))
			expectError(t, err, c.want)
		}
		s.Play()
		s.Key.Key += "0"
		_, err := keys.Open(parse(s.TOML()))
		expectError(t, err, "no such key")
		_, err = keys.Create(parse(s.TOML()))
		expectError(t, err, "the cloud's own tools")
	})
}

func TestBadCredentialsAreNotReplacedByTheMachines(t *testing.T) {
	inEachKMS(t, func(t *testing.T, s *kmstest.Server) {
		good := string(must.Get(os.ReadFile(s.Key.CredentialsFile)))
		for _, file := range []string{filepath.Join(t.TempDir(), "missing"), saved(t, ""), saved(t, "[default]\n"), saved(t, good[1:])} {
			s.Key.CredentialsFile = file
			_, err := keys.Open(parse(s.TOML()))
			if expectError(t, err, file); s.Requests() > 0 || strings.Contains(err.Error(), s.Secret) {
				t.Errorf("got %v after %d requests", err, s.Requests())
			}
		}
	})
}

func TestCredentialsSavedOnWindowsWorkOrSayWhyNot(t *testing.T) {
	inEachKMS(t, func(t *testing.T, s *kmstest.Server) {
		text := strings.ReplaceAll(string(must.Get(os.ReadFile(s.Key.CredentialsFile))), "\n", "\r\n")
		s.Key.CredentialsFile = saved(t, text)
		open(t, s)
		s.Key.CredentialsFile = saved(t, "\ufeff"+text)
		if _, err := keys.Open(parse(s.TOML())); err != nil {
			expectError(t, err, "byte order mark")
		}
	})
}

// A moved alias would change the address at the next start, and another sender pays the same references again.
func TestAnAliasIsRefused(t *testing.T) {
	expectError(t, parse("[key.aws_kms]\nkey = 'arn:aws:kms:eu-west-1:111122223333:alias/signer'\n").Validate(), "ACCOUNT:key/ID")
}

func TestGooglesLibraryIgnoresTheSettingsOfTheMachineThatTestsIt(t *testing.T) {
	t.Setenv("GOOGLE_CLOUD_UNIVERSE_DOMAIN", "other.invalid")
	open(t, kmstest.Google(t))
}

func TestARequestForAnAccessTokenThatHangsIsRepeated(t *testing.T) {
	s := kmstest.Google(t)
	s.LoseNextLogin.Store(true)
	start := time.Now()
	if open(t, s); s.LoseNextLogin.Load() || time.Since(start) >= 30*time.Second { // the library's own limit
		t.Errorf("it opened after %s", time.Since(start))
	}
}

func TestMistakesAboutAKMSAreNamed(t *testing.T) {
	const (
		aws    = "[aws_kms]\nkey = 'arn:aws:kms:eu-west-1:111122223333:key/mrk-1234abcd'\n"
		google = "[google_kms]\nkey = 'projects/p/locations/global/keyRings/r/cryptoKeys/k/cryptoKeyVersions/1'\n"
	)
	for text, want := range map[string]string{
		"[aws_kms]\n":                       "[key.aws_kms] or [key.google_kms]",
		"[aws_kms]\nkey = 'alias/signer'\n": "arn:aws:kms:REGION",
		strings.Replace(google, "/cryptoKeyVersions/1", "", 1): "cryptoKeyVersions/1",
		aws + google:                              "both [key.aws_kms] and [key.google_kms]",
		"keystore = 'key.json'\n" + google:        "both a keystore and [key.google_kms]",
		aws + "endpoint = 'http://kms.example'\n": "https://",
		google + "endpoint = 'kms.example:443'\n": "https://",
		aws + "region = 'eu-west-1'\n":            `unknown key "aws_kms.region"`,
	} {
		expectError(t, configfile.Parse("file", []byte(text), new(keys.Config)), want)
	}
	must.NoError(t, configfile.Parse("file", []byte(aws+"endpoint = 'https://kms.example'\n"), new(keys.Config)))
}
